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

## Changed in the last sweeps

The second reviewer accepted these three. The first two mend the simulator and excuse nothing. The third no longer shows when the wait ends after a dump has changed the ids.

| change | why |
|---|---|
| `Migrations` commits a transaction that has only written to an unpublished table. | It had changed the rows and recorded no truth, so a right first copy was off by those rows. No oracle changed. |
| `Retellings` keeps equal schema records that one owner tells. | A transaction can drop a column, add a namesake and drop that. The second drop passed for a successor's repetition, in the oracle and in the simulated topic. |
| In `EditsTest.aTableThatIsBornBeforeTheRestrictedOnesHaveBeenLookedAtWaits`, the restricted table keeps its relation. | A namesake stood in for it, and [must no longer end the search](bugs/gates-forgotten-too-soon.md). Both assertions are as they were. |

## The second review

Another reviewer (a model) that wrote none of the code read the changes to existing tests, oracles and checker rules from e31986b8 to 1e702d72. It planted no fault.
Most only follow a new argument, package or name, and are as strict. These are the others.

| change | verdict |
|---|---|
| The simulator lets a live lane be repaired after a rewrite | **Wider.** It held for any table that had ever been copied by page. It is now narrowed to one that has a lane which is not live. |
| An emptying delete of an altered lane is matched by its key alone | **Wider.** Any `before` passed. It must now be a row that the lane has emitted. |
| Rows may lie below `first_seq` while a lane deletes from its `fresh_seq` on | **Wider,** as the manual allows after a fresh copy. It is now narrowed to tables that have had one. |
| `Oracle.Share.SOME_COPIES`, and `RowRules` in a copy by page | Weaker by design, only while the lane reports `by_page`. A surplus and a negative count still fail at once. A shortfall fails once the table is live, so a repair that comes first hides it. Accepted. |
| The digest of an altered lane is the sum of its records | Accepted. The rows themselves are still compared with the source's. |
| `KeyedSink` lets a `before` differ across an alteration | Accepted. The counts still check that row. |
| `Timeline` counts no copy where a lane's alterations rise and its state stays | Accepted. A whole copy between the same two reports would go uncounted. |
| A keyed delete that empties a lane may find nothing after a truncate | Wider, and harmless to a sink. Accepted. |
| `Followers.blanked` | Accepted. It moves only the point at which a lost shard's lanes stopped answering, to the last report that shows them. |
| `FamilyOracle` under `"ignore"` | Stricter. The excuse for renames across a lost history is gone, and a move may not delete unasked. That new rule does not hold after any lost history, or for a rejoining table that never stopped. |
| `Setup` draws more large tables, and fewer of them keyed | No excuse, but seeds now stand for other runs. |
| `TieIT` and `LongScanIT` hide the pages | As strict for the scan, with every assertion kept. A new test of `TieIT` demands exact rows by page. |
| `ScanSourceTest` takes `false` for an error | As strict, but for the error's text. |
| `UndecodableLogIT`, `LargeWritesIT`, `SourceLimitsIT` | Stricter. The replaced slot and the last spare are still tested. |
| `RegrantsIT` no longer demands a restart of the relay | As strict for rows. As before, it does not see a row that a tail delivers just before it fails. |
| Tests that count `pg_publication_tables` take distinct names | Slightly weaker: a table in two spares would pass. |
| 11 cases of overlapping DDL skip on servers that lock more, such as 15.20 | Accepted, as the overlap cannot happen there. Those cases need another version in CI. |
| `BillingMirrorIT` and `MirrorTableIT` went with their program | **Weaker** in two places. No test of the mirror has a restore whose positions fall, or a table that has had 1,600 columns. The example followed the latter, and the mirror asks for an operator. |

What the first review left open:

| case | now |
|---|---|
| A `TRUNCATE` just before an ignored drop | The manual names it. |
| `OverwrittenKeysTest` | Such a table gets a fresh copy at the upgrade, and an ignored one needs consent. Closed. |
| Null values in compacted topics | `FreshIdsIT` runs the real cleaner with a consumer that goes by them alone. Closed. |
| The excuse for renames under `"ignore"` | Gone from `FamilyOracle`. In `Oracle` it now needs a restart of the source too. |
| A partitioned copy, and `therapy_sessions` | `WorkingCopiesIT` has both. Closed. |
| `SinkAuditTest`'s returns | **Still open.** `verify` does not find rows that an earlier release doubled. |
| A namesake's passing rows in a topic of 0.7.0; a stopped table that is truncated and dropped; a failover at a table's birth | **Still open.** A search of the tests' names found none for these. |
| One loss excuses its whole shard's `debezium` tables | **Still as wide.** |

### The same day's fixes, on real processes

Each ran once unless said, on three cores of a machine with a load of 50 to 140.

| tried | result |
|---|---|
| A first start with 2,000 tables on 17, alternating with 0.7.0 | 41.9 and 44.8 s, against 44.7 and 48.0 s. An earlier pair took 148 and 37 s, but its first run shared the cores with two other trials. |
| The backend's CPU there in ms, 0.8.0 against 0.7.0 | A first `UPDATE` 0.29 and 0.28, a later one 0.08 and 0.13, `CREATE TABLE` 16 and 20, `ALTER` 10.6 and 9.9, `DROP` 5.8 and 4.9. No difference stands out from the noise. |
| A dump and a restore of those | The schema's dump took 0.8 s against 0.5, and the restore 6.3 s against 4.7, with no error. |
| An upgrade of those from 0.7.0 under 200 updates a second | Every table had its publication after 93 s. No gap, no writer was seen to wait, and `verify` was exact. |
| **The statements that `destroy` prints** for a role that is no superuser | They dropped all those publications in one transaction. With stock locks, such a loop passed at 6,000 and **failed at 8,000.** It now commits as it goes where there are that many. |
| **`CREATE TABLE AS`** | [Five ways leaked, and three were held back wrongly.](working-copies.md#what-a-trial-on-real-processes-changed) All are fixed but the copy by way of a temporary table. |
| 250 and 1,000 tables in one transaction, plain, by `LIKE` and by a query | 13 to 21 ms of CPU each, and no more with the number. |
| A compacted table in two lanes on three brokers, under writes, with 12 kills of nodes and 3 of brokers | The cleaner, with a map of 39,000 keys, left 149,673 of 359,372 changes and their null values. A late consumer that goes by null values alone had the source's 118,218 rows. |
| Unsendable and undecodable commits at random, some of them both, with the relay killed four or five times, on 14 and 18 | Of 218 commits only the undecodable ones lacked events, each within an announced gap. None came twice, and `verify` was exact. |
| The outside recorded run, without kept tables, in a pipeline that asks for compaction, with 11 faults of nodes and brokers | The record of 98,447 records held. That run compacts no table. An earlier one also made tables again without their keys, and its only two findings were one such table's documented stop. |

With the three narrowed excuses, seeds 0 to 3,199 failed twice, at 2051 and 2112, by other rules.

## The oracle of partitions

These were changed with [their fixes](left-rows-and-debts.md), and someone else has read the diff. Each follows from its fix, and the excuse for renames in a lost history is gone.

| in `FamilyOracle` | change |
|---|---|
| "a topic that was given up is emptied" | A delete counts against the table that brought the row, and no longer against the one whose capture it carries. Seed 2051 showed them to differ. |
| "a rename or a move deletes rows unasked" | A mark counts until its lane has retired, and no longer against later tables of the name (seed 16271). A move within the topic is no longer excused. |
| The stops that it allows | A move within the topic may now wait for an operator under `"ignore"`, as the line above demands. |

`FreshCopyReportsTest` now demands an empty digest in mid-retraction, where it had asked for no negative count.

## Read by someone else, and accepted

| test | change | why it is right |
|---|---|---|
| `RegrantsIT.twoGrantsThatAreBothNeededMayOverlap`, and the prepared `GRANT` in `LaterCommitsIT` | Each expects one more event. | Both rights stood at that insert. A new insert from before them must still be missing. |
| `EditsTest` | The restricted table itself ends the search, where a namesake did. | That was one of the leaks. |
| `Retellings` | Equal records count as repeated only if another owner told them. | One transaction can make both. |
| `ScanSourceTest` | Deleted with its class. | `ScanJobTest` has the primary's token. A failover no longer ends such a scan. |
| `FamilyShortcutsTest.aNamesakeStartsAboveTheRowsThatWereLeft` | It edits `StartPlan`, and asks for the same words. | The edit in `LaneStarter` now mostly crashed, which does not count. Seeds 93, 114 and 196 catch the new one. |

## The ids of a restored release's topics

`UpgradeIT.outputGoesOnAsThatReleaseWouldHave` once got six `seq`s twice for 0.4.0, on an overloaded machine. `SavedRelease` took the new topics' ids from a list that a broker can give too early, and wrote zero for one that was missing.
The upgrade then took that topic for another, and did not look for its last records. Leaving that one id out on purpose gave the same failure, record for record. That the list was short in the failed run is inferred from this.
The ids now come from the answer to the request that makes the topics. No assertion changed, and nobody else has checked this change.

## The third review

A reviewer (a model) that wrote none of these changes read the diffs of existing tests from 0ddefd4f to 8ff2f6cc, and some after that. It planted no fault to try them.
It did not judge the tests that are new. Changes that only follow an argument, a name or a count of objects are as strict, and are not listed.

| change | verdict |
|---|---|
| `InFlightLimitTest`: a way of two seconds is filled within 17 s | **Weaker,** as it was 15 s. That bound is back, since the allowance grows faster. |
| `InFlightLimitTest`: rests end after 12 quick chunks | **Weaker,** twice. It was 6, and then 10, and 6 still fails. These bounds are on a model's speed, and none guards a row or the promise of 5 s. |
| `SeqSearchTest`: the offset found lies within 5,000 of the record | **Weaker** by design. It was 1,000, and the search now stops at 2,048 records in place of 256. The offset must still lie below the record. |
| `RewritesIT` counts stray large objects with `NOT IN` | **Weaker,** as one null in the list made it count none. Mended. |
| The simulator gives `copy = false` to one seed in 13 | **Weaker** by accident. Those were the very seeds whose look-ups of pages fail, so half of them never read a table. The look-ups now fail in other seeds. |
| The checker allows a count in between after 100 records of a row | **Wider** than P1. [Narrowed](identical-rows.md#in-the-checker). |
| The oracle allows some copies of a row in the runs with parts | Accepted. It holds in two fifths of the `debezium` runs, for all their tables, and never for a lane that is live. |
| `NewEpochIT`: a namesake comes only once its name is forgotten, and has a `truncate` of its own | As strict for that order: the list of records is still exact, and it waits for the very condition. The other order, which it met by a race, is no longer tested there. It passed once here. |
| `SavedRelease` takes ids from the request that makes the topics | As strict, as no assertion changed. The pipeline's own topics still get theirs from a list, and a missing id still becomes zero unnoticed. |
| `CopyingTest`: a lost snapshot that only stalled readers claim | Stricter. The old history stays under another name, and the new one keeps the readers stalled. |
| `BrakeTest`: the rate while tables start, and the rests of publishing | They demand a new design: a cap of 96 MiB/s in place of 0.6 of full speed, and half the rests. Each is still exact. The harm in the third test now begins below the cap, or it would assert nothing. |
| `TableReconcilerTest` counts 597 waits over three looks | As strict. It no longer demands them of one look. |
| `SizingTest`, `LimitsTest` | They follow their rules. A chunk no longer shrinks toward a table's end, so those two cases went. |
| `FraudConsumerIT`, `VerdictTest` | **Weaker** in two ways, as the example now reads events topics. Order is demanded within each table and not across them, and no table is in `arrow`. Every change must still get one verdict. |
| `LaterCommitsIT`, `UndecodableLogIT`, `UnsendableRowsIT`, `SourceLimitsIT` | Stricter. They demand events where they demanded a gap or a stop. The gap is still tested where the copies are missing, and the revoked table's row must still stay out. |
| `OtherPublicationsIT` releases a revoked table itself, at ce455974 | As strict for a revoked table that has left the publication, and no assertion changed. These tests do not cover a clash with one that is revoked and still published, which is now the usual state. |
| `CopyByPageIT`, `ResourcesIT`, `QuickStartIT`, `DelayProxyTest` | Stricter, or as strict. |
| The checker and the oracles for a table with no copy | Accepted. Its rows are not compared, its events are, and the simulator fails at any record in its own topic. Healing now also demands that no gap is open. |

That reviewer made these changes. Another reader, who wrote none of them, found each as strict or stricter by reading it.

| test | change |
|---|---|
| `PlantedFaultsTest`'s test of parts | `PartsTest` replaces it. The old one demanded that the checker accept 150 `json` rows in parts, which is now a planted fault. Its other three cases stay. |
| `Simulation`, `SimulatedSession` | Look-ups fail in other seeds, and half of the parts cover only half of their chunk's hashes. No oracle changed. |
| `RewritesIT` | As above. |

That reader also accepted two more. `UnsignedDdlIT` updates another column of the same table, as its former one is gone.
The outside script for a year of migrations cannot see an unlogged table's writes, so it took that table's gap for needless. It now demands a gap that begins just before the table was made, and ends exactly at the commit that logs it.
