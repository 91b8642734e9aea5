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
