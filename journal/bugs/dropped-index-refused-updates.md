# A dropped index has a published table's updates refused (open)

**Found by** a reading of the triggers.

**Seen.** A captured table got `REPLICA IDENTITY USING INDEX` while another transaction held its publication. After `DROP INDEX`, with no node running, PostgreSQL refused its updates.

**Cause.** The trigger waits half a second for the publication, and then leaves a table that has a key as its identity for a node to take out. A later `ALTER TABLE` looks at the table again, but `DROP INDEX` does not.

**Not tried.** Looking for such tables at each `DROP INDEX`, or refusing the first command as for a table with no key.

**Test.** `OverlappingDdlIT.soCanOneThatLosesItsIndexWhileItIsStillPublished`, marked as a known issue.
