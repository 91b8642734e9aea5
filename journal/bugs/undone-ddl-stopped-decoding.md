# DDL after a rolled-back savepoint stopped all output for an hour

**Found by** an outside tester of the core, in a random run.

**Seen.** A migration tried DDL in an `EXCEPTION` block, wrote a row and renamed the table, while `pg_class` was vacuumed. The WAL sender then failed at that commit every time, with "unexpected duplicate for tablespace".

**Cause.** It seems to be PostgreSQL's: the undone catalog row's place is used again, and decoding sees two rows for one file. Tidemark did not know the error, and so gave it an hour to be mended.

**Fix.** It is one of the errors that lie in the log, and is passed over at the third try.

**Not possible.** PostgreSQL cannot send that transaction, so every table gets a gap and a repair, as with any other such change.

**Test.** `LastingErrorsTest.aCatalogRowThatDecodingSeesTwiceIsPassedOverAtTheThirdTry`. A test on a server passed too, but was left out, as it depends on where rows lie in `pg_class`.
