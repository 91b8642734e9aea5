# The mirror

## The problem

A user who wanted the tables in a warehouse had to own BillingMirror, an example of 691 lines. It made no index on keys and no root for partitions.
It loaded in one transaction, so a kill lost the load. A `RENAME COLUMN` or a `resnapshot --fresh` took a committed total from 200,000 to 0 and back.

## Invariants

1. Each commit has the bookmark of just the changes that it stores.
2. A visible table changes only at a cut at which it is exact. So do all the names of its group: a root, its partitions, and both names of a renamed table.
3. A lane's rows are those of the stored table, plus its pending rows, plus those in memory.
4. At an exact cut, every row of that sum is a row of the source. Nothing is known of the parts.

The fourth decides the order of a schema change. Drop and rename, remove rows under the old types, change types and add columns, and then add rows.
A row that survives has the same text under both types, so no cast can fail, and no column has to hold two types meanwhile.

## Where changes wait

| option | outcome |
|---|---|
| Apply them as they come, and commit with `exact` false | A ledger's total dips in a repair. A change does not say that its table is in one, so the mirror would learn it only at the cut. |
| A typed shadow table, swapped in by a rename | Views follow the old table, and grants and policies are lost. It does nothing for a repair, or for one lane's new copy. Lanes with different columns cannot share it. |
| Text with signed counts, in a table for each lane | Quick to drop, but each new table takes several locks. 4,000 tables ran the target out of shared memory at its default settings. |
| **Text with signed counts, in one table for all lanes** | Chosen. It serves repairs, new copies, a long catching up and a table that the target refuses. It costs a second write. |

A first load has no readers, so its rows go straight into a typed table with a hidden name, once there are 500. A cut that fits in memory is applied from there.

## Following an alter

The plan was to map columns by id. Records that 0.7.0 wrote have none, so a lane's first alter after an upgrade would have had nothing to map from.
Each lane has a list of slots instead, to which its own alter records are applied. That is the consumer's rule as published, and rewrites no pending row.
Ids are used only where no row depends on the mapping: for an emptied table, a root and a kept partition.

## Finding a keyless row

| option | outcome |
|---|---|
| A column with a hash made in Java, as BillingMirror had | A dropped column needs the same hash in SQL, and a rewrite of the table. `SELECT *` shows it. |
| **An index on `hash_record_extended(ROW(…))`, and then `*=`** | Chosen. The hash only narrows the search. PostgreSQL follows a rename by itself, and drops the index with a column. |

## Roots

Bounds are not in the topics, so a root cannot be a partitioned table. A view would have to be dropped at each change of columns, with all that depends on it. Inheritance needs neither.

A report's `parents` are those from when the table was placed, which misses the common order of create, fill and attach. So `schemas` now has `parents`, and a record at each change of them.

A root that is asked for by name needs its later partitions. Reading every table and discarding most would cost the whole pipeline's traffic.
The mirror reopens its subscription with the new name instead, and the client no longer fetches the other tables' topics again for that.

## Dropped partitions

BillingMirror copied their rows into one table of JSON, where no query of the root found them. The mirror renames the table, which costs nothing, and leaves it under its root.
The price is that rows count twice if a user moves them to other partitions before the drop.

## Verifying

A mirror cannot be held at the position of a read of the source. So `verify --target` reads it first, with its bookmark, and adds those later changes that the source's token sees.
Comparing it with the digests in `progress` would have been cheaper, but would prove nothing of the source, and a digest is unknown after some alters.

## Speed

The targets are a load at half the rate of a bare `COPY FROM`, and a lag under 5 s at 30,000 changes/s. **The first is missed.**

The figures are from [`mirror-speed.sh`](../service/src/test/scripts/mirror-speed.sh), with 3 million rows of seven columns on PostgreSQL 15. The server, the broker, one node, the writers and the mirror shared four cores of a machine of 32.
Other work ran on it throughout, some on those cores, so the load average is given. The mirror's time runs from its launch until the table is exact and indexed. Lag is sampled four times a second for a minute.

| code | table | load average | `COPY`, s | its index, s | mirror, s | lag: median, worst, s | memory, MB |
|---|---|---|---|---|---|---|---|
| Before the first commit | keyed, `json` | 33 to 41 | 7.7, 6.4, 6.4 | 1.4, 1.6, 1.2 | 32.2, 34.8, 31.5 | 0.8, 1.7 | 922 |
| 8ac1ec6f | keyed, `json` | 60 to 88 | 8.0, 6.7, 7.2 | 1.1, 1.5, 1.6 | 32.5, 31.9, 36.7 | 0.8, 2.1 | 550 |
| 8ac1ec6f | keyed, `json` | 171 to 275 | 9.6, 9.4, 8.3 | 1.7, 1.6, 1.3 | 51.9, 40.7, 37.3 | **5.4, 21.0** | 896 |
| 8ac1ec6f | keyless, `arrow` | 154 to 217 | 8.9, 7.3, 7.6 | 1.8, 1.4, 1.6 | 27.8, 26.7, 23.2 | 2.7, **8.2** | 642 |

Every run ended exact. The load has about a fifth of the rate of `COPY` alone from `json`, and under a third from `arrow`.

One thread bounds it: the client's, at 7 µs a row for `json` and 3 µs for `arrow`, where the server takes 3.5. Of that thread's samples, 27% parse JSON, 17% read headers, 14% are Kafka's consumer and 11% weigh rows.

| tried | outcome |
|---|---|
| Writing a first load in pieces of 4,000 rows, and not of 64 MB | Kept. The collector's CPU fell from 15 s to between 1 and 4, and one keyed `arrow` load from 22.6 s to 18.1, at a lower load average. `json` gained no time. |
| Reading a record's headers in one pass | 22.5 s of that thread's CPU against 20.5 to 25, which is noise. Not kept. |
| Transparent huge pages, and a young generation of 64 MB | No gain. |

What is left is to decode on several threads in the client, or to hand out rows that are not maps.

A mirror that is over about three seconds behind at this rate goes through its pending rows, which is slower. How fast it recovers from there was not measured.
With 4,000 tables, a first load took a minute. While all of them changed at once the lag passed 8 s, at a load average of 155: each changed table takes several round trips in each commit.
