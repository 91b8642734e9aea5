# An `arrow` record with a jump inside stopped consumers

**Found by** an outside tester of the clients.

**Seen.** A failed `arrow` table got `resnapshot --fresh`. FraudConsumer then died at every start, and called a record damaged.

**Cause.** That request gives two truncates at one position, each with a jump in `seq`. They went into one record, and the client demanded that a record's rows count up by one.

**Fix.** A jump begins a record, so that earlier clients can read it too. The client allows a jump at a truncate within a record, as topics may hold such records already.

**Cost.** None.

**Tests.** `ArrowCodecTest.aJumpInSeqBeginsARecord`, and the client's `StoredFormatsTest.seqMayJumpAtATruncateWithinAnArrowRecord`.
