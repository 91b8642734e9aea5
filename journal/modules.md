# Modules, packages and names

## The problem

One Maven module held 32 flat packages. The test bench sat between the roles, RocksDB was two thirds
of a production install, and only ArchUnit kept a node from using the store. Many classes had names
that only their authors could read.

## Modules

`core`, `kafka`, `postgres`, `server` and `lab` each depend only on those before them, and `server`
has `postgres` at run time alone, as sources are found through `ServiceLoader`. So are the lab's
commands. In the release archive, `lib/` is now 49 MB and `lab/` 89 MB.

The tests on real processes need the lab and the server together, so they could live in neither.

| option | outcome |
|---|---|
| Keep `service` for the server, with a new module for those tests and the archive built in `lab` | It would have changed the documented build command and the archive's path. |
| **Keep `service` as the module that assembles the rest and tests the whole** | Chosen. Every documented command and path stays. The cost is a module with no code of its own. |

Two things went wrong on the way, both from Maven choosing the nearest version of a library. One
level further down, Kafka's older `jackson-annotations` won over the one that Jackson 3 needs, and
Flink's `slf4j-api` 1.7 silenced the broker's log, so that its start was never seen. The parent now
pins those and the native libraries. Maven also resolves a test jar when it skips tests, so `core`
builds its own even then.

## Directions

`ArchitectureTest` now requires all packages to be free of cycles. That took moving the choice of a
codec out of `Codec`, the Kafka adapter's exceptions and topic names into `kafka.common`, and
`Token`, `Staged` and a run's address into `mark`. `CopyService` joins planners and readers, so that
readers no longer own the planners.

Kafka's unpublished classes had spread over 41 classes in eight packages. Wrapping each in a type of our own would have added a layer with no
logic. Instead the three packages that speak the protocol moved under `kafka.protocol`, with four classes from elsewhere. The rest needed only
small changes, such as passing an `EncodedBatch` where they had passed Kafka's own. That package is still about half of the module.

`Session` had 21 methods and `Source` 8. `Protection` took the seven with which the coordinator watches writers and ends connections, and
`SourceAdmin` the four behind `check` and `destroy`. We left the catalog's calls and the reader's together in `Session`, as both need its marks.

`LargeBuffers.allocate` could wait for a lock, which its name hid. It is now `LargeRowLock`, and callers acquire it and then allocate. We considered
one lock for each node, passed down as an argument, but it guards the heap, which belongs to the process. `ByteWriter` still acquires it when it grows
very large, and says so, since only it knows that moment.

## Size

We wanted the service without `lab` to be no larger than in 0.3.0. **It is 46% larger.** The table counts all lines of Java, SQL and the status page under
`src/main`, at 89ef74f and at 448cce8. The packages of 0.3.0 are counted under the modules that they went to.

| module | 0.3.0 | 0.4.0 |
|---|---|---|
| `core` | 18,585 | 25,453 |
| `kafka` | 7,258 | 12,557 |
| `postgres` | 4,897 | 9,046 |
| `server` | 6,934 | 8,007 |
| **the service** | **37,674** | **55,063** |
| the same without comments, imports and blank lines | 25,698 | 37,349 |
| `lab` and `checker` | 15,833 | 18,483 |

| area | lines added | mainly for |
|---|---|---|
| Delivery to Kafka | 3,578 | Plain batches with their fencing and tails, and staging that bypasses replication |
| Topics | 2,433 | Topics of other programs, replicas, hosted Kafka, compaction, topic templates, `purge` |
| PostgreSQL: the rest | 2,345 | Reads from standbys, failover, URLs with several hosts, encrypted marks, small tables in one query |
| PostgreSQL: set-up, triggers and catalog | 1,804 | New partitions with no operator, other publications, upgrades to 18, set-up without a superuser |
| The merge | 1,749 | Gaps for every lost event, lane states, dropped tables, scans by key, archived windows |
| Config, commands and status | 1,529 | Misspelt exclusions, templates, the forecast, `--wait-live`, `verify` of compacted topics |
| Copying | 1,441 | Batches of small tables, scans of random keys, columnar staging |
| Values, formats and the relay | 1,418 | New marks, timelines, keys for compacted topics |
| Cluster and coordinator | 1,092 | A brake for each server, checks of exclusions and start marks |

We had hoped to pay for that with deletions, and found few. [Rehearsal](failure-detection.md#cold-jvms) and
[the connection gates](connection-limit.md#do-the-gates-still-earn-their-lines) both still gain what they were built for. Only two pieces of code served
old programs alone: an hourly repeat of fingerprints, and a test for a function that 0.1.0 lacked. A search for methods with no caller found none. A search
for repeated runs of six lines found 244 pairs, of which 218 were alike only in shape. The three likeliest in the service turned out to be two classes
with one interface. Seven small pieces of logic that did exist twice were found by reading, and merged.

## Names

Earlier entries in this journal use the old names. The message that carries the cluster's state is
still called `Decree` in its topic.

"Slot" now means only PostgreSQL's replication slot, and what was a reader's slot is a reader. A "claim" is only a bid in an election. Kafka's epoch is
always a "producer epoch". Three stored fields keep their old names: `ledger`, `claim` and `claims`. A test against saved bytes caught the first, which
our script had renamed with its class.

| was | is |
|---|---|
| `Activity` | `IdleDetector` |
| `Admission` | `NewTableFilter` |
| `Adoption` | `TopicAdopter` |
| `Alteration` | `DdlChange` |
| `Announcement` | `TriggerMessage` |
| `Answers` | `ReplyQueue` |
| `Attempts` | `Retries` |
| `Authorship` | `ForeignTopicCheck` |
| `Backlog` | `WindowBuffer` |
| `Balance` | `TableDifference` |
| `Batches` | `BatchSplitter` |
| `Bookmark` | `JournalPosition` |
| `Brand` | `BrokerProduct` |
| `Budgets` | `MemoryBudgets` |
| `Buffers` | `MemoryLimits` |
| `Bulletin` | `CoordinatorState` |
| `Burials` | `DroppedTableCleaner` |
| `Case` | `PendingTable` |
| `CatalogSalvage` | `CatalogRecovery` |
| `Census` | `LivenessTracker` |
| `Checkup` | `RoleHealth` |
| `Claim` | `IssuedTask` |
| `Claim` | `LaneReport` |
| `Claims` | `HeldLocks` |
| `Claims` | `IssuedTasks` |
| `Clash` | `ConflictingPublication` |
| `Clerk` | `DecisionWriter` |
| `ClusterMap` | `MetadataCache` |
| `Conversation` | `ClientConnection` |
| `Copy` | `LaneCopy` |
| `CoreUse` | `ThreadCpuUsage` |
| `Corrections` | `KeyedRepairEmitter` |
| `Decree` | `ClusterState` |
| `Definer` | `CatalogEditor` |
| `Derivations` | `GeneratedColumns` |
| `Dismissals` | `PendingDisconnects` |
| `Dispatcher` | `TaskDispatcher` |
| `Doorkeeper` | `LocalUserAccess` |
| `Doubter` | `ExclusionLookup` |
| `Doubts` | `ExclusionCheck` |
| `Draft` | `PendingBatch` |
| `Duties` | `RoleSupervisor` |
| `Echo` | `RoundTripClock` |
| `Emission` | `OutputRow` |
| `Emitted` | `OutputReader` |
| `Ending` | `RecordFlags` |
| `Exclusions` | `ExclusionGuard` |
| `Exposure` | `ExposedColumns` |
| `FailoverOutlook` | `FailoverReadiness` |
| `Fence` | `ProducerFencer` |
| `Flat` | `FlatTable` |
| `Follower` | `LaneMerger` |
| `Following` | `EventContinuity` |
| `Framer` | `OutputSplitter` |
| `Guard` | `SourceGuard` |
| `History` | `RestoreDetector` |
| `Holds` | `Cooldowns` |
| `Identity` | `NodeIdentity` |
| `Intake` | `RowCollector` |
| `Judge` | `MarkChooser` |
| `KafkaEmitted` | `KafkaOutputReader` |
| `Laggards` | `LaggingConsumers` |
| `LargeBuffers` | `LargeRowLock` |
| `Leaders` | `LeaderPlacement` |
| `Ledger` | `LaneEmitter` |
| `LeftOut` | `SkippingSink` |
| `Leftovers` | `ExcludedColumnCheck` |
| `Letter` | `MailboxMessage` |
| `Lifecycle` | `LaneLifecycle` |
| `Link` | `BrokerClient` |
| `Links` | `BrokerClientPool` |
| `Lookout` | `BrokerMonitor` |
| `Markers` | `TransactionMarkers` |
| `Members` | `EnvelopeFields` |
| `Need` | `RequiredAction` |
| `Newcomers` | `NewTablePlacer` |
| `Numbering` | `SequenceNumbers` |
| `Obstacles` | `CaptureProblems` |
| `Offering` | `ChunkStager` |
| `Opinions` | `TopicMetadata` |
| `Pace` | `InFlightLimit` |
| `Parcel` | `LaneRecord` |
| `Patrol` | `FingerprintScanner` |
| `Place` | `SourcePosition` |
| `Placer` | `ShardChooser` |
| `Plane` | `ValueAxis` |
| `Playback` | `JournalReplayer` |
| `Precedence` | `LagShare` |
| `Presence` | `LiveNode` |
| `Probation` | `StartUpCheck` |
| `PromptProgress` | `NonBlockingProgress` |
| `Quota` | `QuotaProbe` |
| `Ration` | `PollLimit` |
| `Reading` | `CopyService` |
| `Receipts` | `FetchMemoryPool` |
| `Refusals` | `RefusedWrites` |
| `Restarts` | `LaneRestarter` |
| `Ruling` | `Decision` |
| `Runs` | `RunStore` |
| `Shard` | `ShardContext` |
| `Shredder` | `DiscardingSender` |
| `Sighting` | `PinnedView` |
| `Signal` | `ClusterMessage` |
| `Slot` | `TaskRunner` |
| `Slots` | `ConnectionBudget` |
| `Spills` | `SpillManager` |
| `Stamp` | `PrimaryStamp` |
| `Starts` | `StartMarkGuard` |
| `SteadyTime` | `MonotonicTime` |
| `Streams` | `ColumnStreams` |
| `Subtraction` | `OutputSubtractor` |
| `TableKeeper` | `TableReconciler` |
| `Tally` | `RowMultiset` |
| `Uncommitted` | `UncommittedBytes` |
| `Understudy` | `TakeoverWarmUp` |
| `Vitals` | `NodeReport` |

## A first reader
A model that had not seen the project was given the README and the architecture page, and asked where it would add a format, change when a
node counts as dead, and add a warning to `check`. It named the right classes for all three before it opened any code. The page's row for a
new format lacked `ConfigParser`, and it did not tell the nodes' beats from heartbeat marks or define `seq` and `pos`. Those are mended.
