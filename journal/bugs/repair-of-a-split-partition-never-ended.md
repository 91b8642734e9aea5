# The repair of a `debezium` partition with several lanes never ended

**Found by** an outside tester of the core. No release had it.

**Seen.** After one `TRUNCATE` on an idle source, the table was repaired 19 times in 93 s, and was never live.

**Cause.** Each lane ends its repair with its own [key check](late-deletes-removed-live-keys.md), which lasts as long as its Kafka partition is large.
The first lane plans the reads, so once it was live, the coordinator took the others for stranded and started all again.

**Fix.** A lane reports that it only awaits its key check, and is then let finish.

**Cost.** A field in reports.

**Test.** `PatientReconcilerTest.aLaneThatOnlyChecksItsKeysIsLetFinish`.
