# `/healthz` gave 200 with the source down

**Found by** an outside tester of the operator's tools.

**Seen.** One of three nodes stayed healthy through an outage of 40 s, against the manual.

**Cause.** Only a failing role counted, and a node with nothing but shards has none.

**Fix.** A node is also unhealthy while its last test connection has failed. All nodes make those in turn when the coordinator has lost the source.

**Cost.** None.

**Test.** `SourceOutageHealthIT`.
