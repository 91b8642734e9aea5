# An outside check of mirroring

A model that wrote none of the product tried to break the invariants of [every-topic-mirrors.md](every-topic-mirrors.md) on real processes, in about 35 minutes.
It found one case of wrong rows, one way to lose history under `"ignore"`, and two misleading labels.

## How it was judged

Each run was one pipeline under `tidemark up`, with two nodes, three shards, the embedded broker and PostgreSQL 17. Every topic was `{root}`.
A schema for each variant held a table or a family for each scenario, so a run had up to 121 topics. Tables had some tens of rows, and one client wrote to them throughout, except in the scripts of the finds.

- **Variants:** `json` keyed and keyless, `arrow`, `debezium` keyed and keyless, and keyed `debezium` under `"ignore"`. Each run had four to seven, with one partition and with three. `arrow` was in one run.
- **17 scenarios:** daily partitions; a partition re-attached, split, renamed, archived, loaded and attached, or truncated and dropped; a `DEFAULT` partition; three kinds of swap; a table, a partition and a root dropped and made again; a table's and a root's key dropped and added; columns changed around a drop.
- **The operator** ran whichever `resnapshot` a failed table's error named. For `--emptied` it first emptied the table in its sinks.
- **The consumer** shares no code with the product. Each topic's sum, and a sink that goes by key, had to equal the source. Each drop saved the table's rows in its own transaction, and the rows labelled `dropped` had to be those.
- **Under `"ignore"`** no source row could be missing. Extra rows were checked against the drops only in the runs without faults. Saved rows that the sink lacked were listed and read, not judged by a rule.

## What held

| run | commit | result |
|---|---|---|
| 17 scenarios, live between steps | 8257c9b8 | Held. Three variants missed a step of one scenario, by a fault of the script. |
| The same, with a node killed after each step | 8257c9b8 | Held |
| The same, all within a dropped slot | 8257c9b8 | Held. No label was `dropped`. |
| The same, with a dropped slot and `new-epoch` | e21a54d3 | Held |
| 8 scenarios, with the first half of each topic deleted | 8257c9b8 | Held, with `--emptied` where it was asked for. `verify` exited 1 and listed missing rows, as these topics had no retention. |
| 7 scenarios, with a retention, all records deleted, and `truncate_events` | 8257c9b8 | Held. Only tables in a shared topic or with several partitions asked for `--emptied`. |
| 8 ways for keys to pass to another partition, mostly while a closed name returns | 8257c9b8 | Held. `--fresh` took no row of another partition from the sink. |
| Left out, then replaced, truncated, re-attached or renamed, and included; also across `new-epoch` | 8257c9b8 | Held at the end, but showed find 1 on the way. |

No table stayed stopped after its remedy. Two kinds of the consumer's complaints were no finds:

- Under `"ignore"`, a table that is dropped while stopped, or just after a `TRUNCATE`, leaves stale rows. The manual says so.
- In the run with left-out tables and no epoch, four sums had extra rows, while the keyed sinks were right. The consumer had applied `fresh_seq` to one placement only. It was corrected, and the run across `new-epoch` then passed, with a plain sum too. The run with no epoch was not repeated.

## Finds

### 1. A renamed partition doubles its rows after a new epoch

Leave a partition out, rename it, delete 9 of its 30 rows, run `new-epoch`, and include it. It should be refused, as it is with no epoch. It went live on top of the rows of its former name.
The `json` and `debezium` sums had 30 rows too many, and a keyed sink kept the 9. Under `"ignore"` that also happened if the rename came after the epoch.
`verify` counted the table as exact, and listed the 30 rows as not compared.

Seen on 8257c9b8 and e21a54d3. Commit 130b4aeb is meant to fix it, and this check did not run that commit.

### 2. Under `"ignore"`, a move and a drop lose all of a table's history

`on_schema_change = "stop"` holds a table's own rename, but not a move. A root was renamed, and dropped 6.8 s later, once its deletes had begun. All 100,000 rows were deleted as `recopy`, and no topic got them again.
So it went for a table that was attached, and dropped 1.6 s later. `status` had no warning, and `verify` named neither table. A drop that follows at once leaves the rows.

The manual had promised that DDL empties no table unasked. It now says to wait before such a drop. The behaviour has not changed.

### 3. Labels of tables that go to an excluded schema

- A live table that was moved there got `recopy`, though no copy follows, so a marking sink's view of history omitted its rows. Under `"ignore"` it stopped, and the `resnapshot` that the error named deleted its rows with no warning.
  Commit a2b4f4f1 changes that label, and this case was not run again.
- A live partition that was detached and then moved there got `incomplete`, where the manual says `dropped`. A consumer archives both.

## Not checked

- The earlier scripts that used `on_drop = "keep"`. One was run under the default and under `"ignore"`, and timed out both times with no verdict. Its rig looks for reports of version 1, and they now have version 2. The machine was then needed for CI.
- Expiry by the clock. Records were deleted with Kafka's admin client instead.
- Compacted topics, a stock Connect sink, the Java client's `history()`, events in `early`, and faults of the broker.
