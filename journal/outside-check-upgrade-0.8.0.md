# An outside check of the upgrade to 0.8.0

A model that wrote none of the product upgraded running 0.7.0 pipelines that had kept rows, and tried `purge`, `new-epoch` and a stuck transactional id. It had about 25 minutes.
It found no wrong row and no leak. It found two ways in which an operator is led to delete kept rows, a broken example, and a miscount in `verify`.

## How it was judged

Each run had real processes: PostgreSQL 18, one broker, and one or two nodes. Tables had ten rows, and only one run had writers. Each scenario ran once.
A consumer that shares no code with the product summed `json` and `arrow`, and went by key in `debezium`. After each step the model compared every table's row count and range of ids with those before it.
`verify` compared the live tables with the source. For leaks, the model searched every topic for the excluded values.

The commits were 760988b0, ba4ea7ba and d70739d6. The model mostly followed the manual, but read the upgrade's steps and `purge`'s review to choose cases.

## What held

| what was run | result |
|---|---|
| `upgrade` from `"keep"` to the default (`json`, keyed `debezium`) and to `"ignore"`, with dropped and detached partitions, dropped tables and namesakes | No sink's rows changed. |
| Then `resnapshot --all`, `--fresh` of other tables, a column with a default, and `new-epoch --kafka-intact` | The kept rows stayed, and `verify` was exact and listed them. |
| `TRUNCATE` and `DROP` of a `debezium` namesake, and the repair of a `DEFAULT` partition | Only the table's own keys went. |
| A drop in the stop, before `upgrade` | Refused by name. The manual's remedy kept the rows. |
| A drop under `"ignore"` between `upgrade` and the first new node, with writers running | The rows stayed. |
| Keyless `debezium` partitions changed to `json` before the upgrade, and tables that 0.7.0 had excluded | The kept rows stayed. The tables were right once included again. |
| A new node beside two old ones, with the old config and with the new | It exited with 2 and 1, each time with the remedy. Both old nodes ran on. |
| 0.7.0's client, running through the upgrade or started after it | It stopped with "a progress report has version 2; upgrade the client". |
| The new client's `history()` on those topics, before and after | It read them, with the labels that the manual gives. |
| `purge` over kept rows, in a root's topic and in a table's own | It named each `debezium` table whose rows would go, and refused until `--discard`. No excluded value was left after exit 0. |
| `purge` of one topic for ten tables in three formats, with an ignored, two excluded and a renamed one | It named all three that had left rows, and needed one round of fresh copies. No excluded value was left, and a late consumer got every live table's ten rows. |
| Kafka restored from a backup | `new-epoch` refused until it had `--kafka-restored --emptied`. The emptied sinks then had the live tables' rows, and ignored names stayed closed. |
| A half-fenced commit on three brokers. Then all nodes were killed at each of three commits under the spare id, twice after the request was let through and once before. | Every change arrived once. The brokers' session timeout was 16 s. |
| A Kafka that tells no topic ids | `check` refused it. |

## Finds

The model reran none of the fixes.

1. **A refusal led to deleting kept rows.** With a closed name failed, `resnapshot --all` said "cannot be repaired from its topic; add --fresh", and not that this deletes the rows. ba4ea7ba changes the message.
2. **A name with kept rows was not closed** if a namesake had started above them under 0.7.0 and was dropped after the upgrade. A third table started unasked.
   A `resnapshot --fresh` of that one deleted the five kept rows, with no stop before it. a2b4f4f1 is meant to close the name.
3. **The manual's example of `"ignore"` failed every partition.** It set `format` in the root's section, from which partitions take `on_drop` but not `format`. The example has been changed.
4. **`upgrade` accepts `"ignore"` for `json` tables.** It exits 0, after which there is no way back, and the tables fail once the new nodes run. One that was then dropped was emptied. Open.
5. **`verify` undercounts left rows** in a table's own topic once such a namesake is dropped. It listed none of 5 under the default, and 10 of 15 under `"ignore"`. In a root's topic it was right. Open, unless a2b4f4f1 has mended it.

Two more results lose nothing that 0.7.0 had kept, but may surprise:

- `resnapshot --fresh` of a namesake that 0.7.0 started leaves the kept rows, though the manual says that a fresh copy deletes an earlier table's rows.
- Where a `json` namesake replaced kept rows under 0.7.0, `history()` gives that truncate as `RECOPY`. By the manual's rule an archive then discards those rows, though their table was dropped.

## Not run

- The half-fenced script without the added kills, and `upgrade` with a stuck id or killed midway.
- Upgrades from releases before 0.7.0, compacted topics, retention, blobs, and a real JDBC sink.
- `purge` with a keyless `debezium` table in the way, and a restore of Kafka under rows that 0.7.0 had kept.
