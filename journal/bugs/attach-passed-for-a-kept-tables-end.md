# A kept table ended with stale rows and no error

**Found by** the simulator, in one seed of 100,000.

**Seen.** A plain table was attached, written to and dropped while its stored copy was going out. Its topic kept a row that had been deleted, and it retired with no `error`.

**Cause.** The attach cut the copy off as a detach does, which leaves rows that are whole. But a plain table's rows are to be those at its drop.

**Fix.** Only a partition outlives its leaving. An attach freezes the lane, so the drop finds it not live and says so.

**Cost.** None.

**Test.** `UnseenDetachTest.aPlainTableThatIsAttachedAndDroppedWhileItsStoredCopyEndsHasAnError`.
