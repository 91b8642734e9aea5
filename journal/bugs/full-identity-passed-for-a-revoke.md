# A partition that was swapped in got no grant if it had the full identity

**Found by** an independent tester (a model). No release has it.

**Seen.** A partitioned shadow table was renamed to an included name. With a second pipeline, or with `REPLICA IDENTITY FULL` in the migration, its partition failed and its changes had no events.

**Cause.** The trigger took the full identity as a sign that it had granted the partition once, and that the grant had been revoked.

**Fix.** It records each partition that only an excluded parent kept from its grant, and goes by that.

**Cost.** One row of an unlogged table for each such partition. A node removes those of dropped tables when it connects.

**Still open.** A crash of the source loses the record, and a partition that is older than the set-up has none. If it has the full identity, it then needs the script.

**Test.** `UnlockedArrivalsIT.aPartitionThatIsSwappedInGetsItsGrantWhoeverGaveItTheFullIdentity`.
