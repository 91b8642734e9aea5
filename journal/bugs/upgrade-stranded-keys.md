# An upgrade from 0.4.0 stranded rows under their old Kafka keys

**Found by** an outside tester of this release's fixes.

**Seen.** After the upgrade, updates and deletes of a row with the `varbit` key 010 had another Kafka key than the row, so a consumer that goes by key kept it for ever.

**Cause.** The [fix for shared keys](rows-shared-a-kafka-key.md) went by the release that ran, and not by the table's start mark.

**Fix.** The settings in a start mark say how keys are written, and a table keeps what it has. The coordinator moves only a table with a `bit varying` in its key, where ordinary rows collide.
Its rows are deleted under the old keys and copied again, as after a change of `decimal_strings`.

**Turned down.** Moving every table with a `numeric` or `timestamp` key, which would empty and copy many tables for values that hardly any has. A tombstone for the old key with each record, which could remove another row.

**Cost.** A delete and a read for each row of such a table, which fails if its topic has lost rows. In other tables that 0.4.0 began, two infinite `numeric`s, or two `timestamp`s from the year 294200, still share a key.

**Tests.** `FormerKeysTest`, `AmbiguousKeysTest`, `ChangedSettingsTest`.
