# `verify --target` passed a root that had rows twice

**Found by** two independent testers (models).

**Seen.** It exited 0 for [a root with a kept partition twice, or without one](mirror-counted-a-kept-partition-twice.md). And a root with only kept partitions was `retired`, so the manual's query never said that all tables were exact.

**Cause.** It compared each partition, and did not look at what else inherits from the root. A root was exact only by way of a live partition.

**Fix.** It lists the root's children in the target's catalog. Each must be a partition, or a kept table that is no live one, and no kept partition may be missing. A root with only kept partitions has the state `kept`, and NULL for `exact`.

**Tried.** Calling that root exact. A random search then found it exact after the source had renamed it, which the mirror cannot tell from a root with no partition.

**Cost.** None.

**Test.** `MirrorUpgradeIT`, and in `MirrorKeptTablesIT` the tests of verifying and of a root with only kept partitions.
