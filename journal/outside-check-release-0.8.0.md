# An outside check of release 0.8.0

A model that wrote none of this code ran it on real processes, and judged a record against the brief and the manual.

## The verdict

No run had a wrong row, a repeated event, a changed resend, or a lost event outside an announced gap. These were found:

| find | state |
|---|---|
| **A frozen broker delayed output by 30.6 s,** where Kafka's own failover took 10.8 s. The return of a broker that had been cut off cost 11.5 s. | Open, cause unknown. One run each, and the measuring consumer is not ruled out. |
| **Lag passed 5 s after nodes failed:** 6.0 s when a tenth of 300 died, and up to 7.7 s on a busy machine. | Open |
| **A prepared `GRANT` ends no gap** if its table lacked the schema's right too, and became readable and unreadable again before the commit. | Open, and in the README |
| **A shard stopped for good** after a takeover at 60,000 writes/s, while hundreds of tables were being copied. | [Fixed](bugs/joined-commits-lost-a-checkpoint.md) in dad64bfe |
| **Writes after a plain `REVOKE` and `GRANT` had no events,** as a running node had unpublished the table in between. | [Fixed](bugs/gap-outlasted-a-grant.md) in ce455974, and checked again |

## The promises, and how each was judged

Writers noted each transaction and its outcome. A second slot kept the source's history, and each migration dumped its table. Stock consumers read every public topic throughout, under both isolation levels, and once more at the end.

| promise | how it was judged | verdict |
|---|---|---|
| P1: output at P equals the source at P, with exact counts | Each lane against the source, at every position that a record or a report calls exact or live. In mid-copy, each emitted row's count. | Held |
| P2: each change is one event, or lies in an announced gap that has a cause | Each change of the second slot against the records. Confirmed transactions against the log. | Held in the fault runs. **Missed** after a `GRANT`. |
| P3: stable ids, log order, identical resends | `seq`, `pos` and the bytes, for a live, an uncommitted and a late consumer. | Held |
| P4: no writer waits a second | Lock waits behind Tidemark, and its connections, five times a second. | Held |
| P5: lag under 5 s | [At the peak](#failures-at-the-peak), and each event's arrival. | Met for one node on a quiet machine. **Missed** for a broker, and for a tenth of the nodes. |
| Healed faults need no operator | Every table is live again, and no command was asked for. | Held, but for **the stall** |
| A failover with a synchronized slot loses no event. Any other gives a gap and a repair. | A gap is allowed only if `status` had not promised otherwise. | Held |
| DDL is followed in mid-copy | Columns added, renamed, dropped and retyped in a table that is being read. | Held |
| An events topic has each change once, whole and in order, or a gap record | Against the second slot, in `json` and `debezium`, beside repairs. | Held |
| The mirror's exact tables equal the source at `cut.pos`, and the others at `last_exact_pos` | A digest of each table every 2 s, against the second slot's history. | Held |
| The mirror shows no half of a transaction, and keeps old rows through a repair | A keyless ledger's constant total, and its sums against a table of balances, up to six times a second. | Held |
| `verify --target` | Under writes, at rest, and with one row deleted from the target. | Held: exits 0, 0 and 1 |
| A second mirror takes over from a frozen one | The first was frozen inside its first `COPY`, and woken later. | Held |
| After `purge`, no client can read an excluded value, and new consumers get whole tables | A search of every topic, after each broker's crash and after a repair. Then `verify`, the old mirror and a new one. | Held |

The judge can fail. It noticed all eleven faults that were planted in the last record with a mirror: a lost, a repeated and a miscounted record, and a changed resend; a lost and a repeated event, and one with another `txId`; and in the mirror a wrong digest, a wrong position, a wrong total and an unbalanced account.

## The runs

Each had three nodes, three stock brokers and default settings, unless it says otherwise. The whole rig had six cores of a busy machine.

| commit | PostgreSQL | what happened | result |
|---|---|---|---|
| 9ae76826 | 18 | `faults-in-mid-copy` 801: a broker paused and two killed, two nodes killed, two crashes of the source and a lost slot, in a copy and two repairs. | 207,123 records hold |
| 6c108d52 | 18 | The same, 802: a crash and a restart of the source, and a lost slot. It drew no broker's fault. | 108,420 |
| dad64bfe | 18 | The same, 803, with a sixth of the rows: a frozen node and a killed broker in the first copy. | 50,901 |
| 9ae76826 | 18 | A mirror through two failovers, one with a synchronized slot. In a copy and two `resnapshot`s: three migrations, a killed broker, a torn commit, and killed and frozen nodes and mirrors. | 235,160 records, 1,071 digests, 1,752 totals |
| 9ae76826 | 14 | The same with `debezium` events and reads capped at 4 MB/s, so keyless tables were scanned. Four switchovers with no slot, four migrations, two torn commits, an emptied broker, and all nodes killed twice. | 257,690 records, 247,871 events, 1,996 digests, 2,998 totals |
| 9ae76826 | 17 | One broker, `json` and `arrow` in `{root}` topics with lanes, `debezium` events and a mirror. 135 migrations and batch jobs, and 27 faults with failovers. | 137,417 records, 101,878 events, 3,720 digests |
| c6af4cc8 | 18 | A mirror and `json` events through three failovers with a synchronized slot. In a copy and two `resnapshot`s: two renamed columns, two brokers killed and one frozen, and killed nodes. | 95,811 records, 75,267 events, 858 digests, 1,263 totals |
| dad64bfe | 18 | The same with no events, at the lowest priority beside the whole test suite, at a load average of 160. | **No verdict.** The copy was moving, but only at 66% when the rig's patience ended. |
| dad64bfe | 18 | The same seed with a quarter of the rows, and `debezium` events. In the first copy: a failover, a migration, a killed broker and a killed mirror. | 51,048 records, 42,087 events, 680 digests, 984 totals |
| 9ae76826 | 18 | Two nodes. Five live tables in three formats get an excluded column, under kills. Then `purge`. | None of the values remains |
| 9ae76826 | 17 | The same in mid-copy, in a shared topic. `purge` first asked for a fresh copy, as documented. | None remains |
| 8ff2f6cc | 18 | One node and one broker. A mirror frozen in its first load. | The second was exact 112 s later |

The first run with a mirror exited 1, as the rig had started the mirror before the pipeline. The mirror said so and ended, as it should.

### Rights

One session ran random `GRANT`s, `REVOKE`s and DDL on tables, columns and schemas, some prepared or left open. After each it wrote a row, and noted whether Tidemark's role could read it. No unreadable row had an event, and no row was lost outside an announced gap.

| commit | PostgreSQL | node | readable rows with no event |
|---|---|---|---|
| 6c108d52 | 15, 18 | killed now and then | **25 of 228, 30 of 204** |
| 6c108d52 | 18 | down | 0 of 959 |
| 6c108d52 | 17, with prepared `REVOKE`s | down | **5 of 710.** Its author had already found this, and mended it. |
| 6c108d52 and 8ff2f6cc | 15 | down | **4 of 982** |
| 8ff2f6cc | 17, 18, with prepared `REVOKE`s | down | 0 of 658, 0 of 777 |
| c6af4cc8 | 15, and 18 with prepared `REVOKE`s | killed now and then | 0 of 228, 0 of 250 |
| c6af4cc8 | 18, three sessions racing | up | 0 of 81 |

Two earlier runs also revoked memberships, which gives tables a gap for what the relay has yet to read. They placed rows at a position just before their commits, so they count for nothing. A race with the node down ran out of time on a starved machine, and has no verdict.

## Failures at the peak

The store took 60,000 writes/s for 4,000 tables in a shared topic, while two generated tables were copied. It shared 32 cores with three stock brokers and four nodes.
Lag is in seconds. It is the age of the oldest shard's last report, as a stock `read_committed` consumer of `progress` sees it. Each figure is one run, and 0.7.0's output was not checked.

| fault | 0.7.0 (9e0c30da) | 0.8.0 (dad64bfe) | target |
|---|---|---|---|
| The relay is killed | 3.4 | 4.3, 1.9 | 5 s |
| The relay is frozen | 2.4 | 2.3, 2.8 | 5 s |
| The relay is cut off | 1.2† | 3.0 | 5 s |
| A merger is killed, frozen, cut off | 3.0, 4.5, 1.5† | 3.1, 2.7, 1.9 | 5 s |
| The coordinator is killed, frozen, cut off | 3.3†, 2.8, 1.4† | 2.3†, 3.9, 2.1 | 5 s |
| A broker is killed | **20.2**† (11.6) | 10.3† (8.5) | Kafka's own failover, in brackets, and 3 s more |
| A broker is frozen | 11.4 (9.2) | **30.6**† (10.8) | The same |
| A broker is cut off | 10.2† (8.5), and 1.5 at its return | 12.1† (10.9), and **11.5** at its return | The same |
| 30 of 300 small nodes are killed, with the relay and the coordinator | 3.2† | **6.0**, at 255278f4 | 5 s |

A † marks a fault that came after the copy had ended. Every run of 0.8.0 in the table ended with `verify` exact, on 15 to 33 million rows. The two releases ran on different hosts, but for the last row.
The host was busy when 0.7.0's processes were killed, and its writers reached only 23,000 writes/s. Beside 300 nodes they reached 50,000 under either release.

On six busy cores at 10,000 writes/s, 9ae76826 took 3.6 to 4.0 s for a node that was cut off. For a broker it took 15.1 s against Kafka's 9.5, and 10.2 s at its return. That run's `verify` ran out of time.

### The stall

| commit | runs with a fault of the relay's node | outcome |
|---|---|---|
| 255278f4 | 2, with 500 to 800 tables being copied | One shard never went on. The runs were ended at a lag of 190 and 278 s. |
| 8ff2f6cc and c6af4cc8 | 4, on a busy machine at 25,000 to 50,000 writes/s | No stall, and a lag of **5.5, 5.1,** 4.2 and **7.7 s** |
| c6af4cc8 | 3, on six starved cores at under 10,000 writes/s | No stall |
| 96136792, the fix's parent | 4, with 180 to 1,600 tables being copied | No stall, and 2.8 to 3.3 s |
| dad64bfe | 4, with 860 to 1,600 | No stall |

The fix's author saw the stall once more, and traced it. The unfixed parent passed as often as the fix did, so these runs do not prove the fix. `CheckpointsTest` does.

## What was not shown

- **Lag on a quiet machine with PostgreSQL.** Away from faults the worst lag was 2.6 to 40 s, and the mirror's up to 10.1 s, at a load average of 40 to 160.
- The search after `purge` reads text. It would miss a value in a packed chunk, and finds only some in `arrow`.
- Between the end of the second slot and the dumps on a new primary the source's history is unknown, so claims there are not judged: 393 of 4,113 digests in the widest run.
- A broker's fault in mid-copy at the peak on 0.8.0.
- A run with 1,000 nodes, and the mirror's `--keep-dropped`.

One message misleads. After a `REVOKE` and a `GRANT`, a node logs that the table "will be read again, as a new table has taken its name".
