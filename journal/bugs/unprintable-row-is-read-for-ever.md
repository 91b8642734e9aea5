# A row that PostgreSQL cannot print is read for ever (open)

**Found by** an outside tester of the latest fixes.

**Seen.** The read was retried nine times a second, and `status` named no error.

**Cause.** A read does not take SQLSTATE 54001 for the table's fault.

**Not tried yet.** Failing the table at it.

**Test.** `UnprintableRowIT.itFailsItsTableWithTheCause`, marked as a known issue.
