# A rollback to a savepoint stopped all output

**Found by** an outside tester of PostgreSQL.

**Seen.** A job rolled back a step of 16 MB, and then wrote to a table that another session had truncated meanwhile. The relay failed at that place for ever, with
"could not map filenumber", while all tables showed `live`. With `ADD COLUMN` as the other session's command, an event was lost.

**Cause.** When PostgreSQL streams a subtransaction that has already been rolled back, it can throw away the rest of that block, with the catalog snapshots that
other commits had queued there. It decodes the rest of the transaction by an outdated catalog.

**Fix.** The relay no longer asks for streaming. That removes the buffers of open transactions, the parts, and the second connection that asked for lost rollbacks.

**Turned down.** Streaming, and decoding again without it after a rollback. The server does not always report a rollback, and the outdated catalog need not raise
an error, so nothing could show that safe.

**Cost.** The longest lag beside a commit of 3 million rows rose from 4.2, 4.4 and 2.5 s to 16.9, 15.7 and 16.9 s (`PostgresCosts huge`, in turn, PostgreSQL 18, 32 shared cores at a
load average of 53 to 77). The server now keeps or spills every open transaction, and Tidemark raises its limit from the default to 256 MB. Before version 17,
[many savepoints](savepoints-stalled-the-relay.md) beyond that limit are very slow even with no restart.

**Test.** `UndecodableLogIT`. Its first version passed without the fix: the bug needs a table that the sender first meets inside the savepoint.
