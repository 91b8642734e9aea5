# Many savepoints stall the relay (partly open)

**Found by** an outside tester of heavy loads.

**Seen.** After a restart of the relay inside a transaction of 500,000 savepoints, no table moved for over 30 s. With 2.4 million, the relay hung up and began again.

**Cause.** What passes `logical_decoding_work_mem` goes to a file for each subtransaction, and Tidemark had lowered that limit to 16 MB for the sake of streaming.

**Fix.** The limit is 256 MB unless an administrator has set one, and the relay [waits for a busy sender](relay-misjudged-a-silent-sender.md). The tester's case now takes 9 s.

**Still open.** Before version 17, the server searches all subtransactions each time that it spills one. On 14, with SQL alone, 100,000 savepoints took 0.5 s to decode within the limit,
and were not done after 150 s with a limit of 16 MB. Streaming avoided this unless the relay restarted, so [turning it off](savepoint-rollback-stopped-the-relay.md) made this case worse:
it now needs no restart, though it needs sixteen times the size. No limit at all would let one transaction exhaust the server's memory.

**Cost.** The WAL sender may take 256 MB of the server's memory for changes.

**Test.** `LargeWritesIT` has the limit. Its test of the open part is expected to fail. It runs on every version, since a file for each savepoint is slow on 18 too: 100,000 beyond the limit took 4.7 s on a busy machine.
