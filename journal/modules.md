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

## Names

Earlier entries in this journal use the old names. The message that carries the cluster's state is
still called `Decree` in its topic.

| was | is |
|---|---|
| `Bulletin` | `CoordinatorState` |
| `Case` | `PendingTable` |
| `Census` | `LivenessTracker` |
| `Checkup` | `RoleHealth` |
| `Claim` | `IssuedTask` |
| `Claims` | `HeldLocks` |
| `Claims` | `IssuedTasks` |
| `Clerk` | `DecisionWriter` |
| `Decree` | `ClusterState` |
| `Dismissals` | `PendingDisconnects` |
| `Doubter` | `ExclusionLookup` |
| `Doubts` | `ExclusionCheck` |
| `Draft` | `PendingBatch` |
| `Duties` | `RoleSupervisor` |
| `Echo` | `RoundTripClock` |
| `Holds` | `Cooldowns` |
| `Intake` | `RowCollector` |
| `Judge` | `MarkChooser` |
| `Letter` | `MailboxMessage` |
| `Lookout` | `BrokerMonitor` |
| `Offering` | `ChunkStager` |
| `Opinions` | `TopicMetadata` |
| `Patrol` | `FingerprintScanner` |
| `Playback` | `JournalReplayer` |
| `Presence` | `LiveNode` |
| `Probation` | `StartUpCheck` |
| `Reading` | `CopyService` |
| `Receipts` | `FetchMemoryPool` |
| `Ruling` | `Decision` |
| `Shredder` | `DiscardingSender` |
| `Slot` | `TaskRunner` |
| `Slots` | `ConnectionBudget` |
| `TableKeeper` | `TableReconciler` |
| `Understudy` | `TakeoverWarmUp` |
