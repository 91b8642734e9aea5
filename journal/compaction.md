# Compacted topics

## The problem
A table's topic grew with every change. A retention bounds it, but then a late consumer gets only a part of
the table, and a `debezium` table fails at its next repair. Teams that run Debezium compact their topics instead.
`cleanup.policy=compact` was a problem in `check`, and a repair on such a topic stopped at the first hole in `seq`.

## Which tables
Only a keyed `debezium` table that has its topic to itself is compacted.

- **`json` and `arrow`** are read by adding counts up, so their consumers need every record. A `json` table would have had to give up
  `truncate`, split each change of key and gain null values. That is the `debezium` format under another name, and the client library could not read it.
- **A keyless table** has no Kafka key, and **tables that share a topic** can have equal keys.
- **Some keys lose detail** in the format: `1 year` and `365.25 days` are one number.

One setting for all new topics must therefore skip some tables, as 700 of the reference customer's 4,000 are keyless. They keep every
record, and `check` says so. A table that would start in a compacted topic that it cannot bear is refused.

The other design was to take each topic's own policy as the truth, with no key in the config. The merger needs the answer in
its start mark, so the coordinator would have had to poll thousands of topics' settings. It was not built.

## What compaction breaks

| what | answer |
|---|---|
| Adding records up, as a key's first remaining record may take away a row that none has added | Repair and `verify` keep the last record of each Kafka key, in a sort that can spill. The digest in `progress` shows a repair that no row is missing. |
| A repair replaces the very records that it subtracts, so a second reader finds another digest | If the repair has emitted a chunk, the table starts a new one instead of failing. |
| `verify` needs each key's row as of its snapshot, and a later change may have replaced that record | It takes the `before` of the first change that the snapshot did not see. If that may be gone too, it leaves those keys out and counts them. |
| A successor counted the records of a tail's last `seq`, and a tombstone replaces its own delete | It goes by the header `part`. |
| The tombstone at the end of a tail expires | Offsets that are missing before the marker count as a deleted tail. |
| `exact` tells a late consumer that it has the whole table, although it skipped rows that were replaced later | No record has it. |
| With `debezium_schemas`, a key's bytes change with its schema, and the old record is never replaced | The rows are deleted under the old keys and copied again. |

Setting `min.compaction.lag.ms` to an hour would have hidden most of these, but not for a `verify` or an outage that takes longer. It is left to the operator.

## What is left
- One reader reads a lane's whole output for a repair. For other tables several share that work.
- After `resnapshot --fresh`, rows that were deleted while the table had failed get no tombstone. A repair could
  find them, but its deletes would take rows out of a digest that never counted them. Deleting the older records instead would take events from consumers that are behind.
- The simulator does not compact. `CompactionIT` runs a broker that compacts several times a second.
