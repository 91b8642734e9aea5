# What became of 0.5.0's known issues 1 to 58

These 58 entries of 0.5.0's README were wrong rows, lost events and leaks. [record-dont-infer.md](record-dont-infer.md) has the design that was to close them.
This page is a second opinion, by a model that wrote none of the changes. It compares each test at 74157148 with the one of 0.5.0 (35a32f09), and asks whether it shows the outcome for the original trigger.

The verdicts come from reading. Twelve of the unit test classes of `core` that the table names were also run, at b8debe63, and passed. No test on real processes was run for this page.
A second reader, who also wrote none of the changes, judged the changes to tests from d5c6e607 to 141d5591, and ran nothing.
Rows marked † were not judged here: they repeat what their authors reported.

| outcome | meaning | count |
|---|---|---|
| gone | The trigger does no harm any more. | 30 |
| stop | A table, a command or the pipeline stops and says why. | 13 |
| remainder | A narrower case is left, as planned. | 5 |
| limit | It stays, and the manual says so. | 6 |
| open | A narrower case is left, which the plan does not allow. | 2 |

Only 2, 17, 19, 29, 32 and 48 were meant to end as limits, and only 3, 7, 37, 50, 53 and 54 with remainders. So 15, 18, 22, 27, 30, 33 and 53 fall short of the plan.
[Known issues](../README.md#wrong-rows-and-lost-events) has those cases, and the wrong rows that were found since.

## The 58

| | trigger | outcome | test |
|---|---|---|---|
| 1† | Promotion soon after a slot's first sync | gone | `CopiedSlotIT.aSyncedSlotThatWouldMissDdlIsReplacedThoughTheAdministratorMayNotListSnapshots`. It is an announced gap. |
| 2 | A superuser hides DDL | limit | `SourceLimitsIT` |
| 3 | A row enters one partition before it leaves another | remainder | `FamiliesIT.rowsThatAreCopiedOutOfTheDefaultPartitionSurviveTheirDelete`, `FamiliesIT.keysThatOnlyTheLeavesHaveNameTheirTable` |
| 4 | A drop precedes its successor's attach | gone | `FamiliesIT.aTableThatWasFilledFirstMovesInWhenItIsAttached`, and under a pattern `PatternFamiliesIT.aTableThatIsFilledFirstEntersTheTopicOnlyWhenItIsAttached` |
| 5† | A drop deletes a key whose other record has expired | gone | `FamiliesIT.aDropDeletesNoKeyOfAPartitionWhoseRecordsHaveExpired`, and for 0.5.0's topics `upgrade-partitions.sh keys` |
| 6 | Partitions that 0.4.0 placed apart | stop | `MovePlannerTest.leavesWithRowsOnDifferentShardsStopUntilTheConfigGivesThemAnotherTopic`, `RecordedLanesTest.leavesOnDifferentShardsNeedConsent`. The remedy passed on 0.4.0's topics, in `upgrade-partitions.sh apart`. |
| 7 | A table placed apart from later siblings | remainder | none |
| 8 | Partitions are switched to `debezium` | gone | `MovePlannerTest.leavesThatAreSwitchedToDebeziumMoveToTheSameShards`. It shows the plan, and no output. |
| 9 | A table comes back with its key reordered | gone | `RowHashesTest.theOrderOfAKeysColumnsDoesNotCount` |
| 10 | A key is reordered while one partition is empty | gone | the same, and `MovePlannerTest.aNewLeafJoinsThoseThatHaveRowsAndTakesTheirKey` |
| 11 | `decimal_strings` is changed | gone | `RowHashesTest.trailingZerosInAKeyDoNotCountWhateverTheTypeAndTheSettings` |
| 12 | An old table's key gains trailing zeros | stop | `MovePlannerTest.soDoesATableWhoseEqualNumbersAreInDifferentLanes`. With one lane it is gone. The remedy passed on 0.4.0's topics, in `upgrade-partitions.sh apart`. |
| 13 | A kept table is swapped in a gap | stop | `KeptRowsTest.aSwapInAGapIsRepairedThoughTheOldTableIsGone`, `EmptyingIT.aKeptNameThatIsTakenInAGapAsksWhatBecomesOfItsRows` |
| 14 | A kept table's drop meets a loss in Kafka | stop | In two parts: `LostShardTest.aShardThatHasLostItsHistoryStopsAndThenGoesOnAboveTheBase`, `NewEpochIT.aKeptTableThatWasFilledAndDroppedInWhatKafkaLostGetsNoRecord`. The last report's figures may still be off, but it has an `error`. |
| 15† | A drop just after the parent got `"keep"` | gone | `RetirementsTest.anotherTablesDeleteDoesNotConcernIt`, `FamiliesIT.aTableThatIsAttachedAndDroppedAtOnceTakesItsParentsKeep`, `RetirementsTest.evenIfTheTableIsDetachedBeforeItsDrop` |
| 16 | A drop just after the parent got `"delete"` | gone | `RetirementsTest.itTakesItsParentsDelete` |
| 17 | A kept table is dropped while not live | limit | `KeptRowsTest.earlyChangesReachTheTopicOfADroppedTable`, still marked |
| 18 | A kept table is dropped in its new copy | gone | `KeptRowsTest.theyOutlastADropDuringThatCopy`, `KeptRowsTest.aCopyThatHasEmptiedItsTableEndsThoughThatIsDropped`, `EmptyingIT.keptRowsStayUntilTheirReplacementIsRead`. A drop before the scan ends as 17. So it is after a new epoch (`KeptDebtTest`, `KeptPartitionsIT`). A stored copy [outlasts any doubt](kept-rows.md#a-swap-ends-whatever-comes), and a `DEFAULT` partition asks before it deletes. If the stored copy is itself lost, a drop [ends as 17](kept-rows.md#what-remains). |
| 19 | A kept table's `TRUNCATE` lies in a gap | limit | `UnseenTruncateTest.itIsEmptiedAllTheSame`, still marked |
| 20 | A kept table that 0.4.0 forgot | gone | `OldStateTest.keptRowsAreCountedInTheirTombstoneAndInANamesakeThatHasYetToStart`, `UpgradeIT.outputGoesOnAsThatReleaseWouldHave` |
| 21 | Two roots exchange names | gone | `FamiliesIT.twoRootsExchangeTheirTopicsWithTheirNames` |
| 22 | A table comes and goes unseen | gone | `OpenBugsOfConsumersIT.aTableThatCameAndWentIsKnownToConsumers`. Under the old triggers it lies in its shard's gap (`UpgradeIT`, `upgrade-partitions.sh`). |
| 23 | A table is excluded or kept in the stop for a restore | gone | `NewEpochIT.afterTheSourceIsReplacedAbsentTablesKeepTheirRecordsAndTheOthersAreCopied`. A retirement that Kafka loses has no test of its own. |
| 24 | Kafka goes back to when a kept table was empty | gone | `NewEpochIT.aKeptTableThatWasFilledAndDroppedInWhatKafkaLostGetsNoRecord` |
| 25 | A kept table's id is reused, and checkpoints are lost | gone | As 23. It loses no checkpoints, and does not assert that the id is reused. No lane crosses an epoch, so neither should matter. |
| 26 | Expired rows' deletes fail, and the table is excluded | stop | `KeptRowsTest.aLeftOutTableIsNotRetiredInSilenceIfItsDeletesFail`, `KeptRowsTest.inATopicOfItsOwnATruncateTakesThePlaceOfThoseDeletes` |
| 27 | Source and Kafka are both restored | stop | `NewEpochIT.whenBothAreRestoredNoSeqAndNoEpochIsUsedAgain`. `new-epoch` asks about Kafka. A restore of both to one moment is [a limit](restores.md#what-no-design-can-close). |
| 28 | A `"stop"` table is altered during a loss | stop | As 23, which replaces the source where the trigger is a loss in Kafka. `new-epoch` names the table, and `--yes` copies it with its new columns. |
| 29 | The slot is dropped, and Kafka restored | limit | `SlotPositionIT.theLastConfirmationOutlastsTheSlot`, still marked |
| 30† | Most brokers are cut off and replaced | gone | `TopicMetadataTest`, with `twoGroupsOfBrokersThatWereCutOffInTurnGiveNoAnswer`: the node [waits](confirming-leaders.md). Only one real broker has been cut off (`MovedLeaderIT`). |
| 31 | Another pipeline makes a running one's topic again | stop | `TopicsIT.aRunningNodeLeavesATopicThatAHiddenPipelineHasMadeAgain`, `RemadeTopicIT.aRemadeTopicThatHasRecordsIsTakenOnlyAtTheOperatorsWord` |
| 32 | The client of 0.3.0 misses a forgotten table | limit | none. The option that avoided it is gone. |
| 33† | A refilled hole expires before a takeover | stop | `RefilledHoleTest`, and `PartitionGoesBackIT.aHoleThatIsFilledExactlyIsToldFromPartitionsThatHaveOnlyExpired`. A limit is left if Kafka also loses the write's intent: [the proof](intents.md#what-is-left). |
| 34 | `"auto"`: a batch lands on a hole | gone | `DefaultsTest.noConfigTakesOutputOutOfTransactions` |
| 35 | `"auto"`: a held-up request comes twice | gone | the same |
| 36† | Another table excludes a renamed column's name | gone | `LogGatesTest.anotherTablesExclusionsDoNotConcernIt` |
| 37 | A new table is written before it is published | remainder | `OpenBugsOfOutputIT.aNewTableHasEventsFromItsFirstRow`, `ArrivalsIT` |
| 38† | `exclude_columns` is edited with several lanes | gone | `EditedExclusionsTest.severalLanesGoOnWithOrWithoutAKey`, `EditedExclusionsTest.aColumnThatIsLetInAndThenRenamedCostsNoEvent` |
| 39† | A column is added and listed in one stop | gone | `LogGatesTest.rowsFromBeforeAListedColumnWasAddedPass`, `LogGatesTest.rowsFromBeforeAnExcludedColumnWasRenamedPass` |
| 40 | A topic refuses a record | gone | `PassingDenialIT.aRecordThatWasTooLargeArrivesOnceTheLimitIsRaised`, `DeniedTopicsIT.deniedTopicsHoldUpNoOtherAndLoseNothing`. Both are stricter than before. Also `ParkedTablesIT.overAGibibyteCostsNoEvent`. |
| 41 | New partitions after a loss | gone | `LostShardTest.aTableThatIsMadeLaterHasEventsFromItsFirstRow`, and as 23 |
| 42 | A new pipeline's coordinator is replaced | gone | `TableReconcilerTest.aFirstTableIsOnTimeThoughAPredecessorStartedAnother` |
| 43† | An excluded column is replaced and unlisted | gone | `LogGatesTest.aNewColumnThatTakesAnUnlistedNameIsCapturedAtOnce` |
| 44† | A standby syncs beside overlapping writes | gone | `CopiedSlotIT.theSlotCatchesUpWithANewCopyBesideOverlappingWrites`, which now allows 20 s |
| 45 | A failover undoes a forgotten table's drop | gone | `UndoneDropTest.aForgottenTableAnnouncesTheGap`, `EventsTest.aForgottenTableHasItsShardsLaterGapsAndNoEarlierOne`. Consumers must read the report's own `gap`. |
| 46 | A row of over 32 MiB | gone | `LargeRowsIT.rowsThatGrowAsJsonAreEventsToo`, `LargeWritesIT.aRowOfAnySizeIsAnEvent`, `LargeRowsIT.aRowOverTheLimitHasBlobsThatVerifyLooksFor` |
| 47 | A change is too large for the relay's heap | stop | `LargeRowsIT.anUpdateOfALargeRowIsAnEvent`, `LargeRowsIT.anUpdateThatIsTooLargeForTheHeapWaitsForALargerOne`. Below 512 MB, all tables can wait. |
| 48 | PostgreSQL cannot send a change | limit | `LargeWritesIT.aChangeThatCannotBeSentCostsOtherTablesNoEvent`, still marked |
| 49 | Kafka loses a chunk that was sent in part | stop | `LostChunkTest.theSeqsOfOneThatWasSentInPartAreNotGivenToOtherRows` |
| 50† | Names are exchanged in the stop for an upgrade | remainder | `OldGatesTest.otherNamesHoldTheTableBack`, `LogGatesTest.aNewEpochTakesTheGateOverOnlyIfAllNamesAreAsTheyWere` |
| 51† | `purge` misses a dropped partition's old name | stop | `PurgeAfterMigrationsIT.aDroppedPartitionKeepsItsRowsUntilTheOperatorDeletesThem`. The exact triggers were not rebuilt. |
| 52† | So it does with no known relative | stop | `PurgeAfterMigrationsIT.theValuesAreFoundInATopicThatEndedBeforeTheColumnWasRenamed`. Nor was this one. |
| 53† | `pg_read_all_data` forges marks | remainder | `ForgeryIT`, `ForgedDdlIT`. Left: a gap, and the backlog of an earlier release, which has no proof ([receipts.md](receipts.md#what-remains)). |
| 54† | Kafka and the source forget the exclusions | remainder | `KafkaGoesBackIT.aRenameStopsItsTableUntilTheConfigAloneWouldKeepTheColumnOut` |
| 55† | A failover undoes an excluded column's drop | gone | `LogGatesTest.aFailoverThatUndoesADropLetsNothingThroughThoughItIsDroppedAgain` |
| 56† | A secret is copied to a new table in a gap | gone | `LateRelayIT.aBackupIsHeldBackByANameThatOnlyALostLogHad`. The table waits. |
| 57† | A revoke above `READ COMMITTED` | stop | `ColumnGrantsIT.aRevokedAndDroppedColumnNeedsAGrantIfItsTableWasPublishedAfterThatTransactionsSnapshot`. It is a gap. |
| 58† | A right goes with a membership | gone | `ColumnGrantsIT.aColumnThatGoesWithAMembershipLeavesTheLog` |

## The remainders

- **3.** If only the leaves have a key and a sink strips `__dbz__physicalTableIdentifier`, it can lose a row, because two rows then have one slot.
- **7.** In a topic of unrelated tables nothing is promised across tables, because two may hold one key at once.
- **37.** The rows of `CREATE TABLE AS` come in the copy, as PostgreSQL writes them before any trigger runs, and a table that waits for a grant or behind an exclusion has a gap.
- **50†.** A secret that takes a captured column's name, with all names left as they were, in a restore from a dump or the stop for an upgrade from 0.4.0, is emitted, because the catalog then looks as if the values had been copied.
- **53†.** A role that can read the source's secret can cause a gap, and its false DDL is believed, with wrong rows or a leak, if it lies in the backlog of a crash or a failover, because the triggers must sign while no node runs and their receipts cannot be logged ([receipts.md](receipts.md)).
- **54†.** A renamed secret that the config still lacks is emitted if Kafka and the source both forget the pipeline, because nothing is then left but the config. If only Kafka does, the table waits (`KafkaGoesBackIT.exclusionsThatOnlyTheCatalogKnewWaitEvenIfALostHistoryIsToRestartByItself`).

## Tests that are weaker

These guard less than their predecessors, or leave out a case that failed, and no decision asks for that. The first review's eleven are mended, but for the last item here.

1. **A wait for `allow` that was not decided.** A restricted table now waits after a lost catalog, a new epoch that no gate knows it in, or a birth in a gap. Two cases each of `KafkaGoesBackIT` and `PurgeAfterMigrationsIT`, `StrayRecordsIT` (a441e465) and one outside script run that second command. `MovingExclusionsIT` likewise runs `new-epoch` where `"restart"` used to go on by itself. Their ends are as strict.
2. **`ArrivalOracle`, by `heldBack`.** After one failed trigger or one rename of a table with no gate, any name whose gate waits owes no events for the whole run, also after `allow`. Seeds 186727, 6343 and 9655 were excused so.
3. **`Excuses.givenUp`** excuses a table's missed events and truncates for the whole run. It used to cover the shard, so it is also narrower.
4. **`EventOracle`** gives an arrived table all of its shard's gaps, and skips the lanes of a report at position 0.
5. **`Stops`** passes the halt of `new-epoch` by its text. A lost journal or an expired log, with any restart, excuses a halt of all. `Faults` counts a trim past an aborted offset as damage, which excuses a needless stop.
6. **`FamilyOracle` on kept rows.** Its excuses are gone: a row may be removed after the detach only in a run that loses a history, and must then be put back, and a leaf that lacks rows must say so. It allows the stop for `--keep-rows` after a detach, a gap, an unannounced drop or a lost history.
7. **`PartitionTrees`** forces a first leaf only where a pattern names the topic. With no first leaves but the `DEFAULT` one, 7 of 400 seeds failed, and in one a sink lost a row. That is the remainder of 7: a plain table in a pattern's topic before its first partition.
8. **`Secrets`** moves no secret in a table with no gate before the first list (seed 321115). That cannot be drawn again: by its trace, the column was renamed before any node had looked at its table, which leaves what a rename before the first start does. It still draws more than at d5c6e607. `dropForgotten` and `dropDisguised` remove such secrets before a restore or a new epoch, so the waits of item 1 are hardly tried there.
9. **`Oracle` and `FamilySimulation` after a lost history.** These draws are new, but a family's events are not checked in them, nor a `debezium` table's old rows under `"keep"` or after `--emptied`.
10. **`TopicMetadataTest.aReplicaMayBeSilentOnceKafkaHasGivenItUp`** expects a wait that its predecessor forbade. A node that is cut off from one living broker used to go on, as the fault model asks.
11. **`PartitionGoesBackIT`** no longer asserts that a hole leaves other topics' forgotten tables alone. That filter has no test.
12. **`LargeRowsIT`** has rows of 32 MiB at 256 MB only in `json`, as a long test that was not run, and it expects a stop where 0.5.0 repaired. `MergerTest` lost its guard at 94 MiB, and nothing tries a `debezium` array beyond that.

Items 2 to 5 mostly take over a tester's verdicts. Family seeds 3795 and 344296 failed with no excuse, for the open case of 18, and CI does not run them.

## Tests that are looser by a decision, or as strict

- **A stop where 0.5.0 healed, then the same end:** `LostHistoryIT`, `LostDeletesIT`, `WentBackIT`, `RestoreDetectorTest`, `LostChunkTest`, `HolesTest`, `LongWindowTest`, `CompactionIT`, the acceptance trial's `Injector`, and the outside scripts that now run `new-epoch` or `resnapshot --fresh`.
  `LostChunkAndRestoredKafkaTest` ends at the stop, and `LostShardTest` has the remedy.
- **Gone with their mechanism:** the tests and simulated faults of `"auto"`, of salvage, of restated rows, and of replaying an old journal by old rules.
- **By the new rules for marks and gates:** three cases of `DisclosureIT` expect other outcomes, each as exactly as before. The one of a generated column stops short of `allow`.
- **Narrow new excuses:** an empty `debezium` lane may begin above a base, and an unstarted lane may count early records that a restore undid. 
- **For the remainder of 37:** the outside script of a year's migrations accepts a gap that holds only the rows of `CREATE TABLE AS`, or no logged change.
- **As strict or stricter:** `PassingDenialIT`, `DeniedTopicsIT`, `TopicLimitsIT`, `NewPartitionsIT`, `SourceFailoverIT`, `RetentionIT`, `PartitionGoesBackIT`, `KeptRowsOracle`, and the rule that `seq` jumps only to a chosen base.
  `EventsIT`, `SecretsIT`, `ProgressSkipIT`, `LostMarkersIT` and `MovedLeaderIT` changed only their set-up. `SetUpIT` counts the relay's new connection.
  `RestartInANewHistoryTest` waits up to 1 s more for a transaction that the restore can undo, with the same seeds and assertions. For a keyless table the oracles accept any lane function that its lanes have named, but all lanes must agree.
- **A wait in `KafkaGoesBackIT.aRelayThatGetsNoConnectionForItsProofGoesOnWithoutConfirming`** (4c340f4d), after it had failed in CI. It comes before the fault, waits for a condition, and changes no assertion or limit, so the test is as strict.
  The product is unchanged: a dead node's watchdog can keep its connection while any other of the pipeline's is open, and this test no longer meets that.
- **Also as strict:** `UpgradeIT` readopts the saved release's topics and now asserts that none is refused (5447c2e2), though only the scripts outside CI show that an upgrade keeps the real ids. dc05df4a only adds a test.
  84ae6286 changes no assertion, but brokers in tests now run without the optimizing compiler. `StagingCodecTest`, `ForgedDdlIT` and `SimulatedSender` follow what the product does.
- **A stop for `--emptied`, as decided, and the same end:** `NewEpochIT`, `LostDeletesIT`, `CompactionIT` and `CompactedLossTest`. The checker's rules are stricter.

## Open points

These are what the authors and testers reported when each finished. Few have a marked test, and a later commit may have closed some. A seed draws differently at another commit.

Those that give a wrong row, a lost event or a leak are also in [Known issues](../README.md#wrong-rows-and-lost-events). Most of its entries with no test come from reading, and their remedies were not tried.

### The simulator

- At 141d5591 the sweep of 100,000 seeds had not been run. Seeds 0 to 18,999 had six failures: three were fixed, one was the model's, and two were excused. [More](simulator-sweep.md#what-remains).
- Many of the new tests were not run against the code without their fix.

### Lost histories

- [keyed-sinks.md](keyed-sinks.md#what-is-left) has what is left for sinks that go by key.
- After a lost catalog in a pipeline with exclusions, tables wait for `allow`, also those with `exclude_columns`.
- `LongTrialsIT.withLostTopics` has passed once on PostgreSQL, under the stricter checker. Its case on the store has not been run.
- From reading: if catalog, progress, journal and checkpoints are all lost, tables fail as another program's.
- Issue 79 stays, as that search is the only detector of a catalog that goes back with its receipts.

### Delivery and parking

- Parking holds a refused record several times in memory, outside `LargeRowLock`. One shard with records of 64 MiB fits in 512 MB. Several at once were not tried.
- A remade topic that is still empty is adopted unasked, though its live tables fail.
- Not run by its author: the copy's benchmark (a shard now has one sender, not two), 30 with most real brokers cut off, and giving up parked `debezium` records in the simulator.

### Lanes and emptying

- 18 ends as 17 if Kafka loses the scan after the drop, or if rows are too large to scan and their reader dies after it.
- No stock sink was run against the truncate event. A drop during the folds was not run on real processes.
- `LaneMachines` has no unit test. `LaneState`, `LaneCopy` and `Merger` have over 300 lines each.

### Families and moves

- Bounds are not compared, so a departed leaf that has failed holds back all new leaves of its family.
- Without the triggers, a detached table can delete a sibling's key before the next list. 
- After a loss, `"keep"` in `debezium` replaces rows without passing the barrier. The merger [freezes the siblings](kept-rows.md) while a leaf pays its debt.
- An archived tombstone keeps only the latest placement. `Placement.partitions` is stored and unused.
- The simulator does not catch the removal of the wait for a lagging catch-all, or of `Departures.exposed`. 

### New tables

- A `GRANT` to a table that was written earlier, or is not among the newest 500 relations, costs an announced gap.
- Roll calls and `CatalogSight` stay. The bench's store announces no new tables. `ATTACH` and `DETACH` read the parent's list of children.

### Upgrades and large rows

- An old release's aborted records can come again with other headers. A shard that used `"auto"` does not notice a loss in a partition until its next write there.
- At b81225ac only 0.4.0 with `debezium` was upgraded under load. 0.4.0 with `json` and 0.5.0 with `arrow` never were. A refusal after late DDL was not provoked, and several brokers under ACLs have only `ReplicasIT`.
- The simulator models neither the upgrade nor blobs. The client's smaller polls for blobs were only compiled.

### Gates

- A first table, and one that is renamed into a section from a name that is not included, go by the section, as no exclusion held for them before.
- The simulator has no grants, no partitions with secrets, no table without a section, and no edit that takes a captured column out.
- A `REVOKE` still tests every published table in its trigger. What the watch on rights adds to the lag was not measured.
- The gate is a record of its own, and no field of `TableRecord`.

### Trust

- `status` gives no reason while a read is silent.
- Not run: forgeries in the simulator, Spock, pgactive, BDR and Aurora. The `BEGIN` inside a transaction was not reproduced, and is now refused.
