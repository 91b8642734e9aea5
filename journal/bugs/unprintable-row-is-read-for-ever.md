# A row that PostgreSQL cannot print was read for ever

**Found by** an outside tester of the latest fixes.

**Seen.** The read was retried nine times a second, and `status` named no error.

**Cause.** A read took only three SQLSTATEs for the table's fault, and a failed read was told only to the node's log.

**Fix.** Any error of the classes 22 and 54 fails the table, as the relay already judges them. Other errors, such as a damaged page or a missing library, may pass or be one standby's, so
those reads go on being retried. Once a table's reads have been failing on a node for 5 s, `status` has a warning with the table and the error.

**Failed attempts.** Each reader first counted its own failures in a row, and the test failed now and then. The guess was that the task went from reader to reader, so the node
kept the count, and cleared it at a success. Then the test always failed: another task of the table succeeds between any two failures, presumably the one that closes the failed read's window.

**Cost.** The warning stays for 15 s after the last failure.

**Test.** `UnprintableRowIT`.
