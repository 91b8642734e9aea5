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
