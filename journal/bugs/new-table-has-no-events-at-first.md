# A new table's first changes have no events (open)

**Found by** a review of the manual against the brief, and shown by an outside tester who checked a record of writers and consumers.

**Cause.** A table cannot be published before it has `REPLICA IDENTITY FULL`, or PostgreSQL would refuse its updates. Its changes until then are not logged. The gap is announced.

**Not tried yet.** The triggers prepare a new partition in its own transaction, and could do so for any included table. They would then alter and grant tables that no administrator has seen.

**Test.** `OpenBugsOfOutputIT.aNewTableHasEventsFromItsFirstRow`, marked as a known issue.
