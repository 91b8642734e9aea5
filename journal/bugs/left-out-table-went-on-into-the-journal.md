# A table that was left out went on into the journal (open in part)

**Found by** an independent tester (a model).

**Seen.** A captured table got an owner for whom Tidemark's administrator may not act, and was excluded. All 100 rows that were written later passed through `_journal`, though they reached no other topic.

**Cause.** It could not leave the publication, and a route lasts as long as its relation.

**Fix.** The relay journals no row of a relation whose lanes have all reported that they are retired, until the log starts or alters it. That is the proof by which it already spares a wide table's shards.

**Turned down.** Going by the relay's config, which would lose events while the nodes' configs differ. Taking the route from the catalog, where `purge` needs it.

**Cost.** Every relay reads the reports for a while after its start.

**Still open.** Rows pass between a relay's start, or DDL on that table, and the next reports. `check` does not say that the table is still published. Its excluded columns stay out all the same.

**Test.** `DealsTest.noShardGetsTheRowsOfATableThatIsLeftOutUntilItStartsAgain`. The one after it is marked.
