# A table that was left out went on into the journal

**Found by** an independent tester (a model).

**Seen.** A captured table got an owner for whom Tidemark's administrator may not act, and was excluded. All 100 rows that were written later passed through `_journal`, though they reached no other topic.

**Cause.** It could not leave the publication, and a route lasts as long as its relation.

**Fix.** The relay journals no row of a relation whose lanes have all reported that they are retired, until the log starts or alters it. That is the proof by which it already spares a wide table's shards.

**Turned down.** Going by the relay's config, which would lose events while the nodes' configs differ. Taking the route from the catalog, where `purge` needs it.

**Cost.** Every relay reads the reports for a while after its start.

**A second fix.** Rows still passed between a relay's start, or DDL on that table, and the next reports. No relay can wait for that proof, as a shard may be far behind.
Now, if its config leaves the table out and the last reports say that it has retired, it journals each change without its values (`LeftOutTables`). A lane that has started meanwhile takes that for a gap.

**Its cost.** The first such change waits until the node has read the reports.
`check` does not say that the table is still published.

**A third fix.** A table that was included again got a gap if a relay started, on a node with the old config, between its start mark and its next report.
That mark is in the journal, so the relay now reads the shard's batches from its last report to the relay's own beginning (`JournaledStarts`). That is once for a shard, and only for a left-out table that the log still carries.
Every table waits meanwhile, for one fetch a batch, so a shard that is far behind makes that slow. It was not measured.

| turned down | why |
|---|---|
| Record the new inclusion in the catalog before the start mark | A start that is then withdrawn leaves the record, and values would pass. An arrival, which the relay starts, needs a second writer. |
| Wait for the shard's next report | A shard may be halted. |
| Confirm nothing to the source until the start is reported | A halted shard would pin the source's log. |

**Test.** `DealsTest.noShardGetsTheRowsOfATableThatIsLeftOutUntilItStartsAgain`. The six after it are for the later fixes.
