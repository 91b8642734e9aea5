# A restored Kafka doubled a table that had moved since its backup

**Found by** an independent tester (a model).

**Seen.** A `debezium` table was attached after Kafka's backup. After the restore and `new-epoch`, a sink had 190 rows for 90, and nothing asked.

**Cause.** Only the placements in the restored catalog were doubted. The table then moved once more, and took its new topic for one that no sink had read.

**Fix.** `new-epoch` puts the moves that are due on record first, in `ForgottenMoves`, so their new lanes are doubted like any other.

**Cost.** A table that is attached during the outage asks for `--emptied` needlessly.

**Test.** `ForgottenTopicsIT`.

**Still open,** with a marked test there: a table that is left out during `new-epoch`, or that comes to such a topic only later. That needs the restore on record, for every later first start in a topic, and a way to tell new tables from forgotten ones.
