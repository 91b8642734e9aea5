# Holes in `early` and in a dropped table's topic went unanswered

**Found by** a review of [the fix for tables' own partitions](output-went-back-in-time.md).

**Seen.** A partition of `early` lost its last records, and no gap said so. A dropped table's topic lost its last records, so its rows stayed downstream, and a new table of that name was written on top of them.

**Cause.** A takeover blamed a hole on the tables whose rows were in the partition, and `early` has none. It also let go of the saved offset of any table that had left the checkpoint, which a dropped one does within ten seconds.

**Fix.** A hole in `early` gives a gap from position 0 to each lane that has had an early change. A forgotten one gets its last report again in `schemas`, with that gap. A saved offset is kept for as long as its topic exists. A hole there brings the forgotten lanes back from their last reports in `schemas`,
and they are treated like any lane with a hole.

**Turned down.** A `truncate` and a copy for a hole in `early`: no row is wrong, and a copy brings back no event. A `truncate` whenever a name comes back: it does nothing for a name that never does, and `debezium` has none.
Bringing forgotten lanes back for a hole in `early`: each would get a `truncate`, also in a topic that its operator has deleted.

**Left.** As for any idle table, a hole shows only at the next write or takeover. The topics of tables that were forgotten before 0.5.0 are not watched.

**Cost.** Each commit has about 50 bytes, before compression, for each dropped table's topic that still exists, and each takeover reads that partition's end. Delete such topics to be rid of both.
A hole in `early` costs a read of the shard's `schemas`, and a record there for each forgotten lane that had early changes.

**Test.** `HolesTest`, the client's `aForgottenTableCanStillGetAGap` and `PartitionGoesBackIT`.
