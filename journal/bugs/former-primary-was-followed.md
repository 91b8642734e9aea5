# Nodes followed a former primary, and refused a true restore

**Found by** an outside tester of restores, and one of brokers.

**Seen.** After a promotion the relay stayed on the old primary for as long as anyone wrote there. A fresh node that could reach only the old one took it for a restore, and emitted its stale rows as exact.
The other way round, running nodes never accepted a backup from before the last failover.

**Cause.** Each process kept the latest timeline to itself, and for ever.

**Fix.** The catalog's binding holds the latest timeline and its host. Every node reads it each second, and records a later one that it meets. An earlier timeline is accepted only if that host answers without the later one, or if no other host is listed.
Commands wait until a relay reads the new primary before they compare positions.

**Cost.** Each node asks the catalog once a second. A restore onto another host, while the last primary stays down, waits until `source.url` is edited. For a few seconds after a promotion, stray commits can still come out; the gap then covers them.

**Test.** `FormerPrimaryIT`.
