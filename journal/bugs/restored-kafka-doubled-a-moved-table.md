# A restored Kafka doubled a table that had moved since its backup

**Found by** an independent tester (a model).

**Seen.** A `debezium` table was attached after Kafka's backup. After the restore and `new-epoch`, a sink had 190 rows for 90, and nothing asked.

**Cause.** Only the placements in the restored catalog were doubted. The table then moved once more, and took its new topic for one that no sink had read.

**Fix.** `new-epoch` puts the moves that are due on record first, in `ForgottenMoves`, so their new lanes are doubted like any other.

**Cost.** A table that is attached during the outage asks for `--emptied` needlessly.

**Test.** `ForgottenTopicsIT`.

**A second fix.** A forgotten table that was left out during `new-epoch` doubled in the same way once it was included. Tidemark never takes the full identity back, so such a table still has it.
`new-epoch` now gives each left-out `debezium` table that is fit for capture a debt too. It costs a retired lane for each, and a needless question or truncate event if one that was never captured is included later.
We turned down a record of the restore for every later first start, which would ask about each table that `include` ever brings in.

**Still open,** by reading: a table that was in a topic only within what Kafka lost, and moves there again after the new epoch.
