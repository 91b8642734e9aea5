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
The price is that rows count twice if a user moves them to other partitions before the drop. [The rules for that](kept-tables-in-the-mirror.md) came later.

## Verifying

A mirror cannot be held at the position of a read of the source. So `verify --target` reads it first, with its bookmark, and adds those later changes that the source's token sees.
Comparing it with the digests in `progress` would have been cheaper, but would prove nothing of the source, and a digest is unknown after some alters.

## Speed

The targets are a load at half the rate of a bare `COPY FROM`, and a lag under 5 s at 30,000 changes/s. The first version missed the first. The second met both in the two runs that had the machine to themselves.

### The first version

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

A mirror that is over about three seconds behind at this rate goes through its pending rows, which is slower. How fast it recovers from there was not measured.
With 4,000 tables, a first load took a minute. While all of them changed at once the lag passed 8 s, at a load average of 155: each changed table takes several round trips in each commit.

### The second version

A profile of the same load gave the client's thread 24.7 s of CPU, where `COPY` took 10.8 s. Of that, 39% made changes of JSON, 22% read headers and queued records, 14% was Kafka's consumer and 11% weighed rows.
The writing thread took 11.5 s, a third of it to look cells up in hash maps. A later profile showed it also waiting 7.3 s for the ends of its 750 `COPY` statements.

Each step below is one run, on top of those kept before it. Everything shared three cores at a load average of 84 to 152, so wall times are rough. `COPY` took 8.3 to 10.8 s. Runs marked * had the profiler on.

| step | client's thread, CPU s | writing thread, CPU s | wall, s | outcome |
|---|---|---|---|---|
| The first version* | 24.7 | 11.5 | 56.1 | |
| `JsonShortcut`, and `RowMap` in place of a hash map for each row* | 16.3 | 8.1 | 41.5 | Kept. |
| Transparent huge pages | 14.9 | 6.7 | 29.2 | Not kept. The flag is only Linux's, and a later pair gave 14.3 s against 15.0. |
| Headers in one pass, with one `LaneId` for a run of records* (with huge pages) | 13.8 | 7.7 | 28.6 | Kept, for little. The time is in cache misses. |
| One `COPY` for a transaction, values copied whole, 16 parcels in the queue, one request for both topics' ids* | 14.8 | 6.7 | 26.0 | Kept. The wait for `COPY` fell from 7.3 s to 0.6, and the client's wait for the writer from 3.3 s to none. |
| Polls of 1,000 records, to stay in the cache | 16.6 | 6.6 | 37.9 | Worse. Each poll is followed by a request for the topics' ids. |
| Decoding headers as Kafka parses each record | 15.8 | 6.6 | 27.2 | No gain. |
| `ReadAhead`* | 8.9 | 6.5 | 23.4 | Kept. A second such run, with the cores more contended, gave 11.8, 8.0 and 40.8. |

What keeps these right:

- `JsonShortcut` either gives what the general parser would, or gives up. It reports no error. A test compares the two on 200,000 damaged records.
- With `ReadAhead`, only one thread uses Kafka at a time, and the topics' ids are asked for after the fetch that they vouch for. It is off for other consumers, as it takes up to 32 MB more.
- An open `COPY` is ended before any other statement and before a commit. So a refused row fails the savepoint that wrote it. It made [an older bug](bugs/mirror-frozen-in-a-copy.md) likelier, which is fixed.

All of the client's tests were run once with `ReadAhead` under them, and 226 of 227 passed. `UnstartedTableTest` expects a cut to list a table that only `schemas` names, which depends on the order of fetches.
It also fails with no `ReadAhead` for about half of the seeds other than its own.

Both versions were then timed in turn on a virtual machine with 32 AMD EPYC cores and no other work of its own. The first had 2 s of writes, so its lag is not given.

| code | waited for the host's CPUs, s | `COPY`, s | mirror, s | share of its rate | lag: median, worst, s | verified |
|---|---|---|---|---|---|---|
| 9ae76826 | 46 | 10.5 | not finished | | | no |
| 04f326d7 | 105 | 10.7 | 27.8 | 0.38 | not finished | no |
| 9ae76826 | 19 | 11.0 | 41.6 | 0.26 | | no |
| 04f326d7 | 5 | 9.6 | 15.6 | 0.62 | 0.50, 2.06 | no |
| 9ae76826 | 1 | 9.1 | 25.8 | 0.35 | | exact |
| 04f326d7 | 1 | 9.3 | 15.3 | 0.61 | 0.49, 1.70 | exact |

A limit of 130 s for each run, set-up included, was too short, and ended the first four. So only the last pair is both undisturbed and checked. It shows 1.7 times the rate, and that the first version had a third of `COPY`'s rate on a quiet machine, not a fifth.

On three busy cores, a million keyless `arrow` rows loaded in 9.2 and 9.3 s, against 20.4 before and about 3 for `COPY`. All three runs ended exact.
There the worst lag was 14.2 and 10.1 s, with the cores all but saturated. With the first version it was 13.2 s, while the writers got out only 17,000 changes/s.

### What stands in the way

The target's one process takes as long as a bare `COPY`, and the index 1.4 s more. That is 10.7 of the 15.3 s. The rest is the JVM's start and warming up, and the times when the client falls behind; it was not split on the quiet machine.
More would take several connections, whose transactions could not share one bookmark.
