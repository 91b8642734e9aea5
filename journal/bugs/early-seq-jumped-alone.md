# A jump of the early seq was taken for a loss

**Found by** an independent tester (a model).

**Seen.** A kept partition was detached and attached after a backup, and the source was restored. After `new-epoch`, running consumers of events ended with `MissingRecordsException`, though Kafka had lost nothing.

**Cause.** The client knows a jump by a schema record whose two seqs are equal. A lane with a debt that took a table before its start raised only its early seq, and described itself so.

**Fix.** Every lane with a debt describes itself from its base, where its next record will lie. For the topics of earlier releases, the client also accepts a jump in the first schema after a last report.
A table that is blocked at its arrival gets a base and no schema at all, which ended the client in the same way in a scripted test. An idle lane with no format and equal seqs now counts as waiting at its base.

**Turned down.** Accepting every schema's `early_seq`. Each start writes one, so a million early records that had really expired would pass for a gap.

**Cost.** None known.

**Tests.** `NewEpochTest.theEarlySeqMayJumpAlone` and `aTableThatFailsUndescribedAtItsBaseHasLostNoRecord` in the client, and `ForgivenDebtTest`.
