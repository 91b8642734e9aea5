# A review of the tests that 0.7.0 changed

By an independent reviewer (a model), who wrote none of the changes.

A fault test that is wrong may only be replaced by one as strict. So I read every change to a test, oracle or workload of 0.6.0, and the later widenings of the two new oracles, against the [guarantees](../docs/guarantees.md).
I ran nothing, and took what each seed does from its authors' traces. No test file of 0.6.0 was deleted, and the checker's code is unchanged. Five changes are rejected.

| change | verdict | why |
|---|---|---|
| `Oracle.endsBeforeItsJump` | **Rejected** | It hides a wrong report. A kept table that is dropped between a new epoch and its copy retires with a `format` and a `seq` below its topic's. The manual allows that only with no `format`. |
| `LeftRowsOracle` passes lost rows unless the table has been live since its last attach, rename or truncate. | **Rejected** | It hides a loss of kept rows at a detach during a repair. The manual allows that only at a drop, in `debezium`. |
| `KeptPartitionsIT` waits before its detach. | **Rejected** | It hides a race. A kept partition that is detached at once can be placed as a plain table, so its rows miss the root's topic and nothing asks. |
| `Faults.deleteTail` excuses a stop if the last marker expires under an open write. | **Rejected** | A table fails though nothing was lost. That is safe, but it is a listed bug and not the oracle's. Any earlier election is enough for the excuse. |
| `FamilyOracle` lets any shard's gap excuse a missing event. | **Rejected** in part | It is stricter after a loss or an expiry. Other runs needed the table's own gap, and should still. I know of no bug behind it. |
| `FamilyOracle` lets a delete hit the same relation's row under another name. | Rightly corrected | A returning table replaces its own rows. |
| `KeptRowsOracle`: a scan found by its position; a truncate before a blank lane's start | Rightly corrected | The scan must still precede the drop. The truncate is a listed limit, and needs both a gap and an `error`. |
| `KeptRowsOracle.deletedOnRequest` | Rightly corrected, but wide | The operator asked for it. The excuse never ends, though. |
| `LeftRowsOracle` accepts a later question about doubled rows. | Rightly corrected, but wide | "Keep" doubles them anyway. But they double before anyone is asked, and "delete" is never tried. |
| The three exemptions of `LanesOracle` | Rightly corrected, but wide | The one for a missed truncate does not check that there was one. |
| Simulated nodes and commands retry at a `HoleException`. | Rightly corrected | A real node does. |
| Torn commits and dropped keys in the simulator | As strict | They add faults, and the skipped faults and `noteLostParts` apply only to tears. But seeds now take other courses, so an old one that passes proves nothing. |
| `LaneTransitionsTest`, `LaneChangeTest`, `EmbeddedDebezium` | Rightly corrected | They demanded DDL that passes "stop", and headers that a JDBC sink cannot read. |
| `OpenBugsOfConsumersIT` stops its node instead of killing it. | Rightly corrected | The kill was not its subject. But after one, a new subscription can wait until a node runs, which the manual does not say. |
| `SeemingLossTest` | Rightly corrected | A second report of one commit proves no loss. A later commit's still must. |
| `DroppedPartitionsIT`, `KafkaGoesBackIT`, `StandbyTokenIT` | Rightly corrected | The races were their own: an order that is not promised, slow connections, and an empty result. The assertions stand. |
| `AuditTriggersIT`, `KeptRequestsIT`, `ArrivalsIT`, `OpenBugsOfOutputIT` | As strict | Their set-up changed so that the same fault still occurs. |
| `ValuesIT`, `HeldByReadsIT`, `SetUpIT`, `ShardLogIT`, `ClaimTest`, `Crew` | As strict | They follow new wording, fewer locks, one more object or record, and new interfaces. |

The other changes add cases or checks, or only follow a signature.

## Promises that are weaker

P1 to P5 are unchanged in their wording. These are narrower:

- A report can come before its records after a broker's crash. It used to prove that they were stored.
- A cut no longer has every change up to its position, for a table that is parked or replaces kept rows. That table is not `exact` there.
- A parked table holds up a whole subscription of events. A denied topic holds up its whole shard during a torn commit.
- Some changes of key fail a `debezium` table with several partitions, where it was copied again. So "any DDL" heals with no operator in fewer cases.
- A kept `debezium` partition that is detached, emptied and attached again loses its old rows downstream.
- A node starts with a config that it has accepted before, even if tables do not fit it. Only `check` says so.
- The script refuses some event triggers, and a table with a generated column and an index on a role's own function fails on PostgreSQL 18.

## What was done about it

The four rejected excuses of the simulator were taken out again, so the seeds that need them fail. `KeptPartitionsIT` keeps its wait, as it would otherwise fail now and then. Its race is in the known issues, with no marked test yet.

## Later changes

By an independent reviewer (a model), who wrote none of them, read the diffs and ran nothing. Changes that are not listed add cases, remove a mark from an unchanged case, or follow a signature.

| commit | change | verdict | why |
|---|---|---|---|
| Join the journal's parts in the test of a slow link | `SlowLinkIT` | **Rejected** | Its zeros now go compressed, in parts of 640 KiB. No request outlasts the time-out, so it no longer tests `PatientSelector`. One must, in each direction. |
| Size a later table against all others | `HostedKafkaIT` runs `resnapshot --fresh`. | **Rejected** | The table used to heal with no operator, and the test and manual were fitted to that loss. It needs a fix, or the old case marked and a known issue. |
| Keep a table's Kafka keys and their partitions when it loses its key | The marked `DealingsTest.norIfTheSecondComesLate` is replaced. | **Rejected** in part | The sink no longer stops, but the manual now lets it lack rows. That needs a marked test and a known issue. |
| The same | `LaneFunctions`, `SimulatedTopics` | As strict | They follow the new dealing and the real reader. |
| Go on after a late marker though the checkpoints have a new leader | A dropped slot and a restart of Kafka need an operator. | **Rejected** in part | The stop replaces a wrong answer, but both faults are promised to heal. It needs a known issue. "Mark the healed faults that still need an operator" has the test. |
| Stop where a dropped slot could hide a restore of Kafka | A marked case of `SlotPositionIT` is deleted. `FirstPlacementIT` | Rightly corrected | `DroppedSlotIT` asserts the promise itself, and the remainder is marked. The harder placement is back, marked. |
| Take two races out of tests | `MovedTablesIT`, `KafkaGoesBackIT` | Rightly corrected | The deadlock was between the test's own statements, and `allow` needs a node. The assertions stand. |
| Read past an unsendable row on PostgreSQL 14 too | `LargeWritesIT` allows two marks for two transactions. | Rightly corrected, but wide | Every event is still demanded. Only 14 needs the second mark. |
| End the excuse for requested deletes, and follow lanes' rows | `LanesOracle`, `FamilyOracle`, `FamilySimulation` | Rightly corrected | The new excuse needs a logged wipe, an `error` and an exact count, and has a planted bug. The old one now ends. Odd seeds try only "keep", so an old odd one that passes proves nothing. |
| Journal no value of a left-out table after a relay's start | `DealsTest` is unmarked, and counts only rows with values. | Rightly corrected | The values were the leak, and it is the config that leaves a table out. |
| Let more migrations through the triggers, with their events | `OtherPublicationsIT`, `OverlappingDdlIT`, `KeptRequestsIT` | As strict | Their set-up changed so that the same fault still occurs. What only a superuser is spared stays marked in `PlainAdministratorIT`. |
| The same | `UndecodableLogIT`, `InstallationUpgradeIT` | Stricter | Later commits must have events, and a role without `LOGIN` is tried again. |
| Pass a bad row by any spare, and miss no prepared table | `UnlockedArrivalsIT`; more DDL is refused. | As strict | The refusal replaces a leak, and the marked case still demands the event. |
| Give no cut while a table's records are parked | `ParkedLaneTest`; a parked table holds up cuts of rows. | Rightly corrected | It demanded the cuts that the marked case shows to be wrong. The cost is recorded. |
| Save losses and the start of schemas with a commit's place | A case of `LateMarksTest` is deleted. `Stops`, `HolesTest` | Stricter | The case read a flag that has gone with its halt. So has the oracle's excuse. |
| Let index builds pass a scan that one has already ended | `LargeRowsIT`, `FakeTable` | As strict | The load is heavier, and a shared snapshot keeps its id. |

## The last changes

By an independent reviewer (a model), who wrote none of them, read the diffs and ran nothing. Changes that are not listed add cases or checks, remove a mark from an unchanged case, or follow a signature.

| commit | change | verdict | why |
|---|---|---|---|
| Record what a node holds, and the bugs of heaps and scans | `GivingWayIT.itStillGivesWayToARebuildOfItsOwnTable` is inverted and marked. | **Rejected** | It guarded against lost values. The marked case checks no rows, so removing the guard would satisfy it. An unmarked one must demand that the scan fails or has every value, also in the middle of a rebuild. |
| Keep a table's Kafka keys and their partitions when it loses its key | The outside check "F4 key", a null key for a keyless table, no longer holds. | **Rejected** in part | The rule may change, but its tests are weaker. `DealingsTest` checks one row's key, and none asserts `former_key`. One must check each record's key and header before, during and after the loss, and that a table which never had a key has neither. The outside check must demand the same. |
| Mend check and allow, and give the trial's source a disk of its own | `SlowLinkIT`, `HostedKafkaIT` | Both rejections are met | One record of random bytes outlasts the time-out, in each direction. The healing case is marked and listed. |
| The same | The trial's source can have its own disk. | Accepted | It is an easier set-up, so it shows no fix of the stalls on a shared disk. |
| Copy a table with a former key again instead of repairing it; Bring the known issues up to date | Shared former keys; a dropped slot and a restart of Kafka | Both rejections are met | Each has a marked test and a known issue. Both bugs are still open. |
| Narrow the simulator's excuses to what a fault has touched | `KeptRowsOracle`, `FamilyOracle`, `ArrivalOracle`, `Stops` | Stricter, but wide | They now judge after losses and restores, and have planted bugs. But any fresh copy or any shard's gap excuses an arrival's event, and `hasUndoneAHalt` never ends. |
| The same | `PartitionTrees` publishes a table that arrives. | Rightly corrected | So does the other simulation's `ArrivalTrigger`. Seeds can take other courses. |
| Find a returning table's old rows in its last reports | A case of `ReturnsTest` is unmarked and gets a new input. | Rightly corrected | The coordinator now supplies it. The case without it stays marked. |
| Give up a former placement's rows once a later one has replaced them; Keep other roles from writing receipts | `KeptPartitionTest`, `RequestsInAGapIT` | As strict | They follow real reports and the slot's new statement. The assertions stand. |
| Compare the root in the sink, which now names its tables by topic; Keep a leaf's name out of a key that includes its root's former one | `JdbcSinkIT` | As strict | The root has both leaves' rows, and a leaf now gets its key first. |

Added since, and not reviewed: `RebuiltValuesIT` demands that a scan is ended or has every value, after a rebuild, with one in mid-read, and beside a harmless build.
`DealingsTest` checks each record's key and `former_key` before, during and after the loss, and that a table which never had a key has neither.
It fails without the header. Without the guard, only the case after a rebuild fails. The other two pass, so the middle of a rebuild still lacks a test that can fail.

## Before the release

By an independent reviewer (a model), who wrote none of them, read the diffs and ran nothing. What a seed does is taken from its author. Changes that are not listed add cases or checks, remove a mark from an unchanged case, or follow a signature.

| change | verdict | why |
|---|---|---|
| `Excuses.gated` excuses any wait for `allow` in a later epoch. | **Rejected**, and since narrowed | It excused listed bugs. Now the gate must have been shut, or another must be shut or wait. That is still wide, as the oracle does not forget such gates at a new epoch. |
| It excuses every gate that was shut, in a run with an expiry. | **Rejected** in part, and since narrowed | That waived events from before the expiry too. Now the table must have been renamed while it was shut. |
| `Stops` allows a halt after a failover with no head. | **Rejected** in part, and since narrowed | It did not demand the failover. |
| The outside check's rules for `former_key` and for a detached partition's kept rows | **Rejected** in part | It believes the header, so a table that has lost its key passes with no key at all. And a detached table's own topic may lack every change since the detach. A run that passes says nothing of either. |
| `Excuses.gated` after a lost journal; `Stops` lets a command halt all beside any halt. | Rightly corrected, but wide | Both are lost data, for which a stop is promised. The first never ends, and the second would pass a needless new epoch after one shard's loss. |
| `LanesOracle` waits for each shard to meet an answer. `FamilyOracle` counts the changes from before a name's arrival. | Rightly corrected | One judged a stale report. The other needs a shard's gap and an exact count. |
| `Oracle` lets `--delete-rows` take earlier tables' rows. | Rightly corrected | The runbook says that it does. No count may go negative, and the excuse ends. |
| The checker accepts the origin `passing`. | Rightly corrected, but wide | The records must still add up. It does not demand a pair, or the `debezium` format. |
| `KeptPartitionTest` and `ReturnsTest` unmark a case and give it a new input. | Rightly corrected | Real lanes and coordinators now supply it, and that side has its own test. The returns that are left are marked. |
| `NeedlessWaitsTest` unmarks a changed case. | Rightly corrected | The old one was refused with or without the bug. The new one demands the columns, and has two guards. |
| `LateExclusion` lets `purge` cut a shared topic. | As strict | A cut must leave no value and exact tables. It takes the command's word for which case it is, but the refusal is marked elsewhere. |
| Two planted faults move, to family runs and to a scripted failover. | As strict | The edits and oracles are the same. But random runs seldom meet either course, so a sweep says little of them. |
| `HeirDeletesTest` renames two tables, and `FormerKeyTest` marks a case that had passed. | As strict | The assertions stand. The script's helpers go by the first lane, which those tables now are. The marked case lost its fix, and is in the README. |
| `SimulatedTopics`, `DealingsTest`, `RebuiltValuesIT`, `GivingWayIT` | Stricter | They show both halves of a change of key, each record's key, and a scan's values beside a rebuild. |

Ten of the 22 [limits](../docs/known-issues.md) were wholly or partly unbuilt fixes, and those parts are now open bugs in the README:

- A kept table's `TRUNCATE` in a gap, a repeated request, a column that is disguised where no log shows it, a lost intent, and the failure after `EXPLAIN ANALYZE`. The journal itself names a fix for each, or calls it open.
- The rows of `CREATE TABLE AS`. The argument covers only triggers, and not a publication of inserts into all tables.
- A kept table's namesake in a gap, and a new table in one. The triggers run then, and could keep a record outside the log.
- A dropped kept table's rows that its topic once had, and the other tables of a transaction that PostgreSQL cannot send.

The other twelve have two histories with the same evidence, or lie outside Tidemark. I checked those arguments only by reading.
