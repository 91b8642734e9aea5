# A second reading of the tests that changed after 0.8.0

A test that is replaced must be as strict as the one before, in the judgement of someone who did not write the change. A developer (a model) who had written none of these read them between fc9b421c and 635d9220.
The verdicts come from reading the tests and the code beside them. No fault was planted to prove a looseness.

## The simulator

| change | verdict |
|---|---|
| `Oracle.healed` accepts that a replay has made a `debezium` lane's lost records again | The reason is sound, as a sink then holds nothing that the topic lacks. **Too loose, and tightened.** It compared only the last lost record. And a lane kept only its latest loss, so a second power loss that took less could hide the first. Each loss is now kept, and all its records must be back. |
| `Oracle.mayJumpEarly` lets a gap record have a base itself as its `seq` | **Wider than its reason, and tightened.** It is for a table that ends with a lost history, whose gap begins at 0. It must now begin there. |
| `FamilyOracle.checkEvents` allows a gap from 0 where a name's events change partition | The gap is held to that very position. **But it was too loose, and is tightened.** An undisturbed table used to have no gap, so each of its changes had to be an event. The new gap covers everything before the move, and so excused an event that the former topic had lost. Such a table's gaps now excuse nothing. |
| `FamilyOracle` lets a former placement's gap record have a lower `seq` | As strict for consumers. It holds only for a gap record that says no more than one which the same topic has had, so skipping it loses nothing. |
| `FamilyOracle.isInAShardsGap` | The same condition, moved into a method. |
| `MovingEventsOracle` and `requireWordOfAStop` | Only new checks. `checkRoots` is left out after a lost history if leaves may await a move, so nothing checks that case. It had no check before either. |
| `POWER_LOSS` meets only faults that lose nothing | Nothing is excused, but one seed in 17 no longer has the faults that lose data. No seed has a power loss together with a second kind of loss. |
| `REPLAY_WHOLE_WINDOW` is planted at `test` in place of `sees` | The same shortcut: every change of the window counts as unseen. |
| `JUDGE_ALL_PAGES_BY_THE_FIRST_TOKEN` is planted at the lookup by page | The same shortcut: the high mark's token judges every page. |

With the three tightenings, seeds 0 to 3,199 passed, and so did 500 seeds that all had `RESTORE_KAFKA`. Of 500 that all had `POWER_LOSS`, seed 484 failed in `ArrivalOracle`, which none of this touches.
There two tables that had not started swapped names while a column was in doubt, and a change just after had no event. It was not traced further.

## Other tests

| test | verdict |
|---|---|
| `WorkingCopiesIT.aCopyThatHasOutlivedItsOriginalIsCapturedUnderAnotherName` | As strict. It asserted the leak: a copy of an excluded table came out after any rename. That very sequence must now stay out, and the replacement shows that a name in `include` still releases a copy. |
| `ServerChecksIT.notesBeforeAndAfterTheSetUpThatAPlainOwnersDumpNeedsAnOption` | Stricter. It asserted a warning about a fault that is now fixed. `StrayGrantsIT.theDatabasesOwnerMayReadAllThatADumpDoesButNotTheSecret` locks and reads all that a dump does, as that owner. It does not run `pg_dump` itself, and nor did the old test. |
| `LargeRowsIT.purgeDeletesTheBlobsOfAColumnThatIsExcludedLater` | Stricter. The secret's blob must still be gone. `verify` must now pass with no `resnapshot`, and an event's blob must stay. |
| `MovesTest.aTableThatFailedBeforeItHadAnEventsTopicBeginsThatWithAGapAfterItsMove` | Stricter. It has four cases for two, on a real merger's report. The case that turned round had asserted a missing gap. |
| `EventsWriterTest.eventsGoOnWithNoGapOrJumpWhenTheTablesOwnTopicIsLost` | As strict. It still lists every record. The jump that it now expects is in the manual, and its gap is empty. |
| `CopyingTest.aParkedTableKeepsItsRunsWhileAnotherIsScanned` | Renamed, with the same assertions. A parked table now gives its runs up, which a new test asserts. |

## Two later changes

These were only read.

| change | verdict |
|---|---|
| `FamilyOracle` accepts the gap that stands for a partition's truncate | As strict about lost changes: an undisturbed table's gaps excuse none, so each change must still be an event. Slightly looser about needless gaps. It takes the record's word that there was a truncate, and does not look that up in the source. |
| `SimulatedSource.pages` takes no time once the faults are over | As strict about what is emitted. **Less strict about healing,** as it changes the test's timing: a relay that made too many look-ups would now heal all the same. The reason, batches of one row, holds for only half of the seeds, and the change is for all. It has since been confined to those. No test here shows that a real relay keeps up. |

## A marked test that showed something else

`MirrorIT.aParentByInheritanceHasItsChildrensRows` was marked as a known issue, and did fail. But its tables lacked `REPLICA IDENTITY FULL`, so it never reached the query that it was about. `@KnownIssue` accepts any failed assertion.

## A third reading

A developer (a model) who had written none of these read the tests that changed between 635d9220 and f992c06e. Nothing was run, and no fault was planted. "Documented" means that the changelog has the new behaviour.

| test | verdict |
|---|---|
| `BrokerMonitorIT` | **Weaker about time.** The old test allowed 20 s from the freeze, and the new ones allow 90 s. They are stricter about the cause, as requests may take an hour, and they cover four kinds of client. To mend it, require an end within 20 s of the freeze. |
| `StagingIT`, for `ChunkCopiesIT` | Staging without replicas is gone, as documented, and the reading of such chunks keeps its cases. **Weaker in two places.** Nothing now asserts that a fetch throws while a chunk's brokers are down, though an empty answer would fail its table. To mend it, stop the broker of an earlier release's last copy, expect the exception, restart it and expect the rows. Do likewise with all replicas of a new chunk. And the test of each shard's partition also passes if no chunk goes to `_chunks`. It should require that one did. |
| `BrokerLossInCopyIT` | The same kills and assertions. **Slightly weaker.** The dead broker had a copy of about two chunks in three, and now leads about one in five, by chance. To mend it, kill the leader of the chunk that springs the trap. |
| `TornCommitIT`, the unanswered commit | As strict. The owner no longer ends, so the test shows the harm that its end prevented: a late copy of the request, amid the next transaction, commits nothing. **Two cases have no test:** an unanswered commit under the spare id, which must still end its owner, and a late copy after the return to the main id. |
| `MetadataCacheTest`, `BrokerViewsTest` | As strict. The three deleted tests were of code that is gone. The list for new clients has a fuller test. One rule turned round on purpose: a lost broker is back only once every list has it. |
| `LostChunkTest` | Only a marked test is deleted. Its trigger, a chunk with no replicas, is gone, as documented. It was not fixed: a lost chunk still fails its table, which the next test asserts. |
| `ConfigTest`, `SizingTest` | As strict. The changes are documented, and the limit on connections is still tested on both sides of its first step. |
| `BrakeTest`, short stalls | Stricter. The same assertion is no longer marked, and has every seed. Slow writers remain an open bug, which now has no marked test. |
| `BrakeTest`, 96 MiB/s | The assertions stand, but the test now supplies that figure, and `TableReconcilerTest` checks the real one. That is documented. **It covers less:** huge tables may now reach full speed while tables start, and harm is looked for only under the former cap. To mend it, run `harmThatTheCopyDoesWhileTablesStartIsFound` with no cap too, and with harm that begins above 96 MiB/s. |
| `MigrationsIT` | Stricter. No key may be lost, and the sink no longer adds the default or does the rename itself. The former cases remain under `evolve_silently`. |
| `AlterationTest` | As strict. A retyped column keeps its values, as documented, and whole rows are still compared. |
| `EvolveIT` | As strict. Counts are still exact, and the truncate at a change of `kind` is documented. The `debezium` case moved to `evolve_silently`, and a new one counts the default's updates. |
| `CompactionIT` | The same assertions, under `evolve_silently`. **The default has lost this case:** a default and a rename in a compacted table, which now bring a repair. To mend it, run it under both settings. |
| `EventsForKeyedSinksTest`, `MirrorIT` | Stricter. Four marked tests now must pass, and `MirrorIT` reaches its query. |
| `EventsTest` | Stricter. It forces the order of fetches that had failed, with the same assertion. |
| `SilentBrokerIT`, `CutOffBrokerIT`, `MovedLeaderIT` | As strict. They wait for the same loss of a broker by another means, or gain cases. |
| `SilentSenderIT` | The same 40 s, but the source now logs a message after the connection dies, so an idle source is no longer tried. To mend it, log that only in the new case. That case allows 40 s for what is documented as about 3. |
| The simulator's draw of `evolve` is now `evolve_silently` | No seed's set-up shifts, and the empty draw still gives `evolve`. A `debezium` table may now be repaired for a default or a rename, as documented, and `Alterations` has a new check. **Slightly less coverage:** after a lost catalog the empty draw means `copy`, so no seed has `evolve` in `debezium` from then on. To mend it, add `evolve` as a fourth draw. |
| The simulator's staging | Stricter. Chunks go to two partitions, which are both trimmed, lost and restored, and hashes are still compared. |
| The simulator's read-back | As strict about rows: judges see them as consumers do. A repair gets the marks on former values from the merger's own rows and not from a decoder, and every column is a `bigint`. So only `FormerTypesTest` and the tests on real processes cover new types. |
| `FamilyOracle` counts `detached` events | As strict. `checkRoots` fails if an attached partition's event is marked so. |
| The checker accepts `detached`, and former types | **Slightly looser.** It accepts that origin in any topic, and takes a record's word for a value's former type. To mend it, allow the origin only in an events topic, and former types only in the `before` of a record with an origin. |

`BrokerMonitorIT` has its 20 s again. The others that are called weaker have not been mended.

A line of set-up that had been added to `MovedLeaderIT` demanded that all brokers know two topics as soon as they were made, and failed once. It now waits for that. No assertion of 0.8.0's test has changed.
