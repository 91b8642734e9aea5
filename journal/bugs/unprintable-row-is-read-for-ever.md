# A row that PostgreSQL cannot print was read for ever

**Found by** an outside tester of the latest fixes.

**Seen.** The read was retried nine times a second, and `status` named no error.

**Cause.** A read took only three SQLSTATEs for the table's fault, and a failed read was told only to the node's log.

**Fix.** Any error of the classes 22 and 54 fails the table, as the relay already judges them. Other errors, such as a damaged page or a missing library, may pass or be one standby's, so
those reads go on being retried. Once a reader has failed seven times in a row, `status` has a warning with the table and the error.

**Cost.** None. A reader that finishes another table's chunk forgets its failures, so the warning may come only when the rest of the copy is done.

**Test.** `UnprintableRowIT`.
