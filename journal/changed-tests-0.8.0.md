# The changed tests of 0.8.0, checked

A reviewer (a model) that wrote none of the code compared the tests with those of 0.7.0. It listed every test name that had gone, and read the diffs of the replacements below.
The deleted tests of `on_drop = "keep"` were judged mostly by their names, and the rewritten ones of `DebtsTest`, `RetirementsTest` and `TopicKeysTest` only so. It planted no fault to try a test.
The source's limits are judged in [limits.md](limits.md#the-independent-check).

## Replacements

| was | verdict |
|---|---|
| `RestoreDetectorTest`: an expired log goes on | As strict. It demanded the bug. The case that is sent again stays, the marked test passes, and two more demand the healing and the remedy. |
| `DealsTest`: a gap if the relay's config leaves the table out | Stricter. It demands every row, and the gap is still tested where the journal lacks the start. |
| `TornCommitIT`: a commit is finished though its part has expired | A stop replaces a healing that never passed. Both tests demand it of two owners in turn. Accepted. |
| `TornCommitIT`: a tear with no manifest | Likewise: `upgrade` now refuses it. `UpgradeIT` only imitates its tears. |
| `RefilledHoleTest`: the intent is lost too | As strict for an expiry. The old history also stood for records that are deleted by hand, which [stays unseen](expired-evidence.md). |
| `NewTablesTest`: a partition before its siblings' gates | Stricter. The old test demanded the leak. |
| `ReplacingCopyTest`, now in `MovedTableTest` | As strict: no row may follow the cuts. It no longer uses a shared topic. |
| `JdbcSinkIT`: a time without a key | Stricter, and it adds a plain table. It no longer makes a partition in that time, which `TopicKeysTest` covers. |
| `JdbcSinkIT`: a row that is deleted during a split | Accepted. The mirror is still compared exactly, and the manual names the looser label. |
| `DealingsTest`'s former keys, `FormerRowsTest`, `ReturnedLeavesTest`, `KeptPartitionTest` | Their mechanisms are gone. `TopicKeysTest`, `LeftRowsTest` and `HistoryTest` cover the same histories. |
| `FamilyBarrierTest`, `LaggingLaneTest`, `TableReconcilerTest`, `UnlikeLanesTest` | Only swaps, questions and kept lanes went. |
| `LostDeletesIT`, `RetentionIT` | As strict, but they now set `truncate_events`. `EmptyingIT` and `JdbcSinkIT` have the default's stop. |
| `NewEpochIT`, `ForgottenTopicsIT`, `FamiliesIT`, the tests of `purge`, and those of `examples` | As strict under the new rules. |
| `RootSinks`: `Exact` may follow another line | Accepted. It still compares the sink's rows, and `verify` must succeed. |
| `WentBackIT`: a lost slot vouches for a restarted source | Accepted. It now kills the nodes and leaves Kafka up, as its old history has become a stop. Its assertions stand. |
| `DroppedWhileParkedIT`'s added wait, and `JdbcSink`'s metadata age | Accepted. Neither loosens an assertion. |
| `DropOriginsIT`, `ClosedNamesTest`: a `TRUNCATE` just before an ignored drop | **Weaker.** Under `"keep"` those rows had to go. Under `"ignore"` they stay unless their deletes came first. It is a price of that setting, which the manual must name. |
| `OverwrittenKeysTest`: rows are mended from their topic | **Weaker.** It demands a stop, so the bug is not closed. |
| `SinkAuditTest`: three tests of returns | **Weaker.** `verify` no longer finds rows that an earlier release doubled, though such topics can exist. |

## Deleted, though the behaviour or its input remains

- `OwnedRowsTest.aNamesakesPassingRowLeavesTheLanesOwnInItsCount` went with its logic, but the topics of 0.7.0 still hold such pairs. By reading, a namesake that is pending at the upgrade can then read back fewer rows than its lane counts. That was not run.
- `StoppedKeptTableTest` had a table that stops at a rewrite, and is then truncated and dropped. That is now the default under `"ignore"`. The nearest test, in `DropOriginsIT`, sets `on_schema_change = "copy"`.
- `FailoverSimulation` went with its two tests. It was about kept tables, but it was also the only run that aimed a failover at a table's birth.

## Tombstones that Kafka's cleaner passes over

The outside script's consumer removes a key only at a null value, as the manual of 0.7.0 said. The answer changes the manual, and not the output, so that script still fails.
The answer is accepted, as the `d` record is always there for a consumer that follows the manual. `CompactionIT.aConsumerThatGetsNoNullValueKeepsNoDeletedKey` drops every null value, which is harder than the fault, though it runs no cleaner.
It is no fix for a consumer that goes by null values alone, so that needs an entry among the known issues. The class's other tests now ignore a key's last `d` too, and so no longer show that a null value follows it.

## The simulator's excuses

| change | verdict |
|---|---|
| All excuses for kept rows, questions and undone tables are gone | Narrower. |
| Any repairing delete could hit a row of an emptied sink | It was wider, as a keyless count could go negative. It now holds only for keyed rows and deletes that empty a lane. |
| No labelled truncate was demanded of a sweep, and nothing checked a given-up topic | Both are back. |
| A table may wait if it inherits the gate of another relation in a new epoch (`Excuses.gated`) | **Wider,** after a failing seed, 12811. Accepted: the manual names that stop, and it needs a new epoch and another relation under the name. |
| A `debezium` table may ask for emptied sinks after lost records | Wider, but for faults that such tables were spared before. One loss excuses its whole shard for the rest of the run, which could be narrowed. |
| Under `"ignore"`, a name that was ever renamed may leave rows or stop after a lost history | New with that setting, and loose: it does not ask whether the rename fell into the loss. |

## The local fixes, on real processes

Most cases ran once, at 5f557cd1, with one broker, on an overloaded machine.

| tried | result |
|---|---|
| pg_repack on 15, under writes: ordered, unordered, by schema, by parent, indexes only, the whole database with two jobs; dropped columns, a quoted name, an excluded column | No excluded value was in any topic. |
| pg-osc's three tables and its swap, made by hand; a backup by `CREATE TABLE AS` | Held back. |
| `orders_archive (LIKE orders)` for a captured table | Live and exact, with no gap. |
| **A partitioned copy** of an excluded table, named after it, where new tables are readable | **Its 200 rows reached `early` and a topic.** The rule skips partitions and partitioned tables. |
| **`therapy_sessions` beside an excluded `sessions`,** sharing only `id`, `created_at` and `updated_at` | **Held back wrongly,** and `check` exits 1. Once named in `include` it went live with a gap. With an excluded column anywhere, it also asks for `allow`. |
| Each message's position at random true, or off by −10⁶, 10⁵ or 10¹²; a backlog of DDL with a savepoint, a crash, a `resnapshot` | No gap, and every event. |
| The same with −4,096 in place of −10⁶ | Two announced gaps, blamed on a forgery, and exact rows. Probably the [known case](bugs/false-message-positions.md) of a position between the two readings; that was not traced. |
| An expired log and a restore of Kafka | It stopped. After `new-epoch` the rows were exact, and no `seq` had other content. |
| The same, with the slot put back to the backup's time, so that the source shows no loss | The new rule stopped it, with the same end. |
| An expired log in a broker's outage of over 30 s, with the node running | It healed by itself, with a gap. |
| A lossless failover in the scan of a keyless table, with the standby 62 MB behind, and `status --wait-live` begun before and during that lag | Both commands exited 0, and `verify` found 152,000 exact rows. No row had been emitted by the failover. |
| Records of 25 and 50 MB in `early`, `json` and `debezium`, and their rows in `arrow` | A stock kcat read them all. |
| A table included again on one of two nodes, under 100 inserts a second, with that node killed three times just after the start | Exact rows. Events were missing only within the announced gaps. No relay was seen to begin between a start and its report, so that window rests on `DealsTest`. |

## Changed in the last sweeps, and not yet checked by another

| change | why |
|---|---|
| `Migrations` commits a transaction that has only written to an unpublished table. | It had changed the rows and recorded no truth, so a right first copy was off by those rows. No oracle changed. |
| `Retellings` keeps equal schema records that one owner tells. | A transaction can drop a column, add a namesake and drop that. The second drop passed for a successor's repetition, in the oracle and in the simulated topic. |
| In `EditsTest.aTableThatIsBornBeforeTheRestrictedOnesHaveBeenLookedAtWaits`, the restricted table keeps its relation. | A namesake stood in for it, and [must no longer end the search](bugs/gates-forgotten-too-soon.md). Both assertions are as they were. |
