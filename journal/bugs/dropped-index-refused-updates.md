# A dropped index had a published table's updates refused

**Found by** a reading of the triggers.

**Seen.** A captured table got `REPLICA IDENTITY USING INDEX` while another transaction held its publication. After `DROP INDEX`, with no node running, PostgreSQL refused its updates.

**Cause.** The trigger waits half a second for the publication, and then left a table that had any key as its identity for a node to take out. A later `ALTER TABLE` looks at the table again, but `DROP INDEX` does not.

**Fix.** Only a table that goes by its primary key may stay, as `DROP INDEX` cannot take that. Otherwise the command is refused, as for a table with no key.

**Turned down.** Looking for such tables at each `DROP INDEX`. With `CONCURRENTLY`, the index is invalid before any trigger fires.

**Cost.** `REPLICA IDENTITY USING INDEX` on a captured table fails while another transaction holds its publication, and must be tried again.

**Test.** `OverlappingDdlIT.aTableThatLosesItsIndexAfterItsPublicationWasBusyCanStillBeUpdated`.
