# `verify` took a compacted table's older records for another program's

**Found by** outside testers of the operator's tools and of the clients.

**Seen.** A `json` table was moved to compacted `debezium`, or a keyless one got a primary key. `verify` then exited 1 for good.

**Cause.** A record with no Kafka key was a flaw even below `first_seq`.

**Fix.** The table's own records below `first_seq` are skipped first.

**Test.** `VerifyAfterChangesIT`.
