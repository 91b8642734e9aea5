# A kept table that came back was taken for a namesake

**Found by** two independent testers (models), in three ways.

**Seen.** A `debezium` table under `on_drop = "keep"` was detached and attached again, or a failover undid its drop or detach, or it was excluded across a new epoch.
It was copied afresh beside its kept rows. A keyless table of 95 rows added up to 195, and a sink that goes by key kept rows that had been deleted.

**Cause.** Once a lane was forgotten, or did not cross an epoch, nothing said whose its rows were. The next start left them, as it must for a namesake.

**Fix.** When a lane ceases to count kept rows, its shard notes the relation, the partition and the stretch of `seq`s (`Returns`). A start of that relation there takes them as a debt, which goes once its copy is stored.
That also covers a return under another name. `new-epoch` rebuilds the notes from the last reports in `schemas` (`Leftovers`). If a restore has changed the table's id or its name, the lane asks.

| turned down | why |
|---|---|
| Keep the notes in the catalog | Only the lane knows whether its rows stayed, and a namesake can take the lane before any coordinator looks. |
| Bring the old placement's lanes back | A placement that its table has left never comes back, and much rests on that. |
| Freeze every sibling during the deletes, as after a new epoch | To detach and attach a `DEFAULT` partition is routine, and would read the whole family again. Only catch-alls and leaves that were started since can have its keys. |

**Cost.** A checkpoint has up to 2,000 notes. A returning table is stored whole before it is emitted, and its partition of the topic is read once. If its old records have expired, it stops, where it used to double.

**Left.** Rows still double in these cases, by reading:
- A new epoch comes between, and a namesake had taken the lane before it was forgotten, so that it has no last report.
- Its note has gone: that of a drop after a day, and any beyond the 2,000. For a detach, [its last report](return-after-an-upgrade-doubled-rows.md) mostly makes up for that.
- In `json` and `arrow`, a return under another name [can leave](json-return-under-another-name.md) the old name's rows. Consumers keep those tables apart.

**Tests.** `ReturnsTest`, `LeftoversTest`, `OwnedRowsTest.aTableThatIsBackOwesOnlyWhatItHasLeftUnderItsFormerName`, and the simulator's `LeftRowsOracle`, which `ShortcutsTest` shows to catch the old rule.
