# `--wait-live` passed a dropped table that counted no rows

**Found by** an outside tester of the operator's tools.

**Seen.** The command exited 0 before the deletes that `resnapshot --fresh` owed for a dropped `debezium` table were out. It also did so while a dropped table's lane had failed.

**Cause.** It waited only for lanes that counted rows. A fresh copy gives that count up, and a failed lane may have none. With one lane failed and another retired, `verify` left the table out, and `resnapshot` did not accept its name.

**Fix.** It waits until every lane that has emitted anything is retired, and names any failed lane, the worst first. `verify` and `resnapshot` take a table with a failed lane for captured.

**Cost.** A table that needed a `resnapshot` when it was dropped still needs one before the command succeeds, even if it is empty.

**Test.** `IncompleteOutputIT`: `waitLiveWaitsForTheDeletesThatAFreshCopyOwes`, `waitLiveNamesAFailedTableThatIsDroppedAndCountsNoRows` and `aLaneThatFailsBesideARetiredOneIsNamedAndCanBeMended`.
A first try, which dropped the table after the request, passed without the fix.
