# A table that was left out went on into the journal

**Found by** an independent tester (a model).

**Seen.** A captured table got an owner for whom Tidemark's administrator may not act, and was excluded. All 100 rows that were written later passed through `_journal`, though they reached no other topic.

**Cause.** It could not leave the publication, and a route lasts as long as its relation.

**Fix.** The relay journals no row of a relation whose lanes have all reported that they are retired, until the log starts or alters it. That is the proof by which it already spares a wide table's shards.

**Turned down.** Going by the relay's config, which would lose events while the nodes' configs differ. Taking the route from the catalog, where `purge` needs it.

**Cost.** Every relay reads the reports for a while after its start.

**A second fix.** Rows still passed between a relay's start, or DDL on that table, and the next reports. No relay can wait for that proof, as a shard may be far behind.
Now, if its config leaves the table out and the last reports say that it has retired, it journals each change without its values (`LeftOutTables`). A lane that has started meanwhile takes that for a gap.

**Its cost.** The first such change waits until the node has read the reports. A table that is included again gets a gap if a relay starts, on a node with the old config, between its start mark and its next report.
`check` does not say that the table is still published.

**Test.** `DealsTest.noShardGetsTheRowsOfATableThatIsLeftOutUntilItStartsAgain`. The four after it are for the second fix.
