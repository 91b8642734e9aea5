# A fresh copy into another format left the old rows standing, marked `exact`

**Found by** an outside tester of the operator's tools.

**Seen.** A `debezium` table whose old records had expired was changed to `json`, and copied with `resnapshot --fresh`. No truncate came, and no `fresh_seq`, so a consumer had every row twice.

**Cause.** `debezium` abandons old rows by `fresh_seq`, which `json` does not show. The start emitted a truncate in its place only for a table that had been forgotten.

**Fix.** It does so whenever abandoned rows meet a format that has a truncate. That includes a new `json` table that takes the name of a `debezium` one whose rows were kept.

**Cost.** None.

**Test.** `ChangedSettingsTest`.
