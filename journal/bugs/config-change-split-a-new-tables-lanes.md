# A change of config split a new table's lanes

**Found by** the simulator, at seed 41628. An independent tester (a model) showed it on real processes.

**Seen.** A relay died when a `CREATE TABLE` was in one shard's journal and not in another's, and the next relay had `events = true`. Some of the table's changes had no event and others two, with no gap.

**Cause.** Each relay built the table's mark from its own config, so its lanes disagreed on whether the first writes all its events.

**Fix.** The first relay to read the arrival stores the settings and the events topic in the name's record, as a `Birth`. Later ones build the mark from that. It goes when the table is buried.

**Turned down.** A gap whenever a relay repeats a part of an arrival: a plain death would then cost one. It also misses two relays that run at once.

**Cost.** One more write to the catalog for each batch of new tables that have lanes in several shards.

**Test.** `NewTablePlacerTest.aRelayWithAnotherConfigTellsAnArrivalAsTheFirstDid`.
