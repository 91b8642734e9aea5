# Staging, against references and direct writes

## The problem
A copied row crosses Kafka three times: into staging, out of it, and into the table's topic. Two
designs would save crossings. Before building either, we measured the most that each could gain.

## The prototypes
Commit b2636a2 has both, behind the variable `PROTOTYPE`. They work on one
node only.

- **`direct`** hands chunks to the merger through memory. The table topic gets the same bytes and
  staging gets none, as if readers wrote the output themselves at no cost for agreeing on order.
- **`refer`** stages as usual, and the merger neither fetches nor writes rows. That is output made of
  references, without the encoding that a public format would need. Its output is empty, so the check
  fails, as it should.

`bench copy`: 5 million rows, `json`, PostgreSQL 18, 32 cores, one run each. The host was busy during
these runs, and less so for the last two, which flatters them. With a calm host, staging did 506k.

| | rows/s | node CPU | broker CPU |
|---|---|---|---|
| staging, three runs | 321k, 364k, 393k | 46-51 s | 33-35 s |
| `direct` | 469k | 39 s | 22 s |
| `refer` | 1,358k | 23 s | 8 s |

## Why staging stays
**Direct writes** would save about a fifth of the node's CPU and a third of the broker's. The limit of
one partition stays, as the same records must pass through it. And a row may be emitted only at its
high mark, after reconciling, with the next `seq`. A reader would have to hold the partition and the
shard's transaction meanwhile, so a frozen reader would stop live changes. Worse, a chunk that died
with its reader could not be sent again with the same bytes, which breaks the promise of stable records.

**References** are the only design that is several times faster, because they skip the partition. But
the cost moves to every consumer, and a stock consumer would no longer see rows. Staging could never be
trimmed. `arrow` gets part of that gain within the contract: the broker sees one record for each 1,200
rows.
