# First starts that waited kept writing marks

**Found by** an outside tester of [an earlier fix](open-transaction-had-no-event.md), who read it in the code.

**Seen.** While one transaction stayed open, each table of a new pipeline was described again up to twice a second, with marks in the source's log and in the journal each time.

**Cause.** The only way to learn whether the wait was over was to try the whole start again.

**Fix.** The coordinator takes one token at each look, which writes nothing. It leaves a table alone until that shows the transactions gone, or one of its lanes has moved.

**Cost.** None.

**Test.** `TableReconcilerTest.nothingIsWrittenWhileFirstStartsWait`.
