# A billing query saw an exact cut and an empty table

**Found by** an outside tester of the clients.

**Seen.** The source widened a `varchar` between the statements of the manual's query. The sum was NULL.

**Cause.** The mirror changed every type with `USING`, which rewrites the table. A rewritten table looks empty to an earlier snapshot.

**Fix.** A widening no longer rewrites. A real change of type must, so the manual's query now locks its tables before it takes its snapshot, as `pg_dump` does.

**Cost.** A query of one's own needs that `LOCK`.

**Test.** `MirrorTableIT.aWiderTypeLeavesTheRowsToAnEarlierSnapshot`.
