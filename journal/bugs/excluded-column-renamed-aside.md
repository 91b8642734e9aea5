# An excluded column that was renamed aside was emitted

**Found by** an outside tester of the operator's tools.

**Seen.** After `RENAME ssn TO ssn_old` and `ADD ssn`, the table was copied again with every old value.

**Cause.** Exclusions went by name, and a table failed only while no column had that name.

**Fix.** [The record of withheld columns](../withheld-columns.md) goes by the column's number. If a trigger says that it could not follow a command, the relay passes on no row of a table with exclusions until the coordinator has looked.
A rename with the triggers turned off by a superuser can still reach the journal before the table's fingerprint shows it.

**Cost.** The trigger's definition has each column's number, which needs the new set-up script.

**Test.** `MovingExclusionsIT.aColumnThatIsRenamedAsideStaysOutAndDoesNotFollowItsOldNameBackIn`, `TamperingIT`, `RandomExclusionsIT`.
