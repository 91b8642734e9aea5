# A restored Kafka gave old seqs to other records

**Found by** an outside tester of restores.

**Seen.** The broker's folder was put back from a cold copy. The nodes announced a plain gap and numbered on, so ten seqs came again with other content, and a mirror dropped them as resends.

**Cause.** A slot that lay beyond the journal was always taken for a new one.

**Fix.** A relay confirms one byte less than a commit's end. That skips the same commits, but no new or hand-advanced slot has an odd position, so the slot itself says that a relay put it there, also on a standby and once its log is gone.
Each batch carries that position. A merger whose cursor lies below it treats the journal as lost: `seq` jumps at a `truncate`, and the log up to the relay's start is passed over, as it may have been emitted.

**Turned down.** A truncate for every slot beyond the journal would punish a lost slot. Judging in the relay fails, as a shard's last batch can be a late one of a replaced relay.
A first version sent a record that was held back inside a transaction as the last at its position. The simulator found that consumers could have had it with other flags, so it is now dropped.

**Cost.** Journal batches have version 4. A `debezium` table needs `resnapshot --fresh` after such a restore. The source is the only witness: if it is [restored as well](both-restored-reused-seqs.md), the loss goes unnoticed.

**Test.** `OtherHistoryTest`, `WentBackIT` and the simulator.

**With the slot gone too,** [its copy in the database](replaced-slot-was-forgotten.md) is the witness. `WentBackIT.aRestoredKafkaWhoseSlotIsGoneGivesNoSeqToOtherContent` shows that.

**What leaves no sign.** The simulator found that a copy of Kafka which is younger than the last confirmation does not. The same records are then made again, unless the catalog, the journal or the slot is lost as well.
If the slot is dropped by hand, the last confirmation that counts is the last that a heartbeat saw.
