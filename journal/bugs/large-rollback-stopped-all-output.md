# A large rollback stopped all output on PostgreSQL 18

**Found by** an independent tester (a model).

**Seen.** A transaction with a savepoint, or with DDL, wrote more than `logical_decoding_work_mem` and was rolled back. No table moved again, also after restarts, while all stayed `live`. Its table could be an excluded one.

**Cause.** PostgreSQL 18 discards a transaction that it finds aborted instead of spilling it, and then sends Stream Abort for its subtransactions, also under version 1 of the protocol. `LogDecoder` refused that message each time.

**Fix.** It is passed over. Nothing of such a transaction has been sent.

**Cost.** None.

**Test.** `RollbacksIT`. A first version, with the bulk inside the savepoint, passed without the fix.
