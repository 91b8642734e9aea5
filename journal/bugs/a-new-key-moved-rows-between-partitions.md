# A new key moved rows between partitions

**Found by** an independent tester (a model).

**Seen.** A `debezium` table with four partitions went from the key `(id)` to `(id, depot)`, or a key column from `timestamp` to `timestamptz`. A JDBC sink ended with about 4,100 of 5,040 rows, and `verify` exited 0.

**Cause.** Each start chose the lanes by the whole key of the day, in the order of its names. The rows were deleted in one partition and copied into another, and the sink read some deletes last.
Renaming a column of a composite key did the same.

**Fix.** The catalog records how a topic's keys were first dealt out (`Dealing`): the columns, their order, and how each wrote its values. Every later start goes by that, as does a family's new leaf.
A date or a timestamp is hashed as its first type would have written it. A key that lacks one of the columns stops the table until it is restored, or the config names another topic.
A table of 0.6.0 gets its record when a coordinator first audits it.

| option | outcome |
|---|---|
| Hold the copy back until the deletes are out | They already are. A sink that lags, or starts later, has no order across partitions. |
| Keep the columns though they have left the key | An update of one would put the same Kafka key into two partitions. |
| Hash only a key's first column, or leave timestamps out | A key such as `(tenant, id)` or `(sensor, time)` would fill one partition, and a lost catalog could not tell which rule a table had. |
| Stop at every change of key | Widening a key is the usual step before partitioning a table. |

Our first version left three holes, which we found by reading it.

- A change to `timestamptz` in a session whose zone is not UTC shifts the values, and a sink in the same zone shifts them back. PostgreSQL rewrites the table unless the zone is UTC, so the record has the table's file, and such a change with a new file stops the table.
- The record went with a lost catalog, and with a name that the catalog let go of. `new-epoch` now restores it from the last reports, and the catalog keeps one that a namesake would need.
- A new leaf was refused for a moment if a column's rename came with it. Its siblings now go first.

An independent tester (a model) then found five more.

- Leaves with the keys `(id)` and `(id, day)` each kept their own dealing once their root had a key, and a merge of them cost a sink a quarter of its rows. A family whose leaves disagree now stops. Dealing all out anew would move rows, as a narrower key does.
- A rollback of key and config sent a table back to the topic that it had left, on top of its old rows. The config alone now sends no table to a topic that it has had.
- With no schema, the keys 10 and 1.0 have the same bytes, so a new scale put one Kafka key into two partitions. That now stops the table. With a schema it was a false alarm of `verify`, which now tells scales apart.
- A staging table with the key `(id)` and a leaf with `(id, day)` dealt differently in one topic. A table there now takes over the dealing of such a plain table, if it fits.
- A key column was renamed while its table had no leaf, and every later leaf stopped. A sibling's column is now also known by its id and type.

**Cost.** A table with several partitions whose key is narrowed or replaced now needs an operator. So does one that gets `timestamptz` from `date`, or after an unrelated rewrite.

A key that changed in the stop for an upgrade still moved rows, as the first audit took the new key for the one that had dealt them out. So did one after the loss of both the catalog and the reports, and a namesake's once the catalog had let go of the name.
Our first fix went by the key in the table's last schema, and guessed renames by a column's position. It stopped a table whose key was renamed while an earlier column was dropped.

Now a table's first lane writes its dealing, with the columns' ids, into its records in `schemas`, and a table with no record in the catalog goes by the last of those (`ToldDealings`). A lane that an earlier release started does so at its first DDL.
With no such record, the key of the last schema holds, as earlier releases went by that. It costs a read of `schemas` for each batch that has such a table with a past.

Seed 84837 of 07f37349 did not heal, as a table whose key's column had been renamed was swapped in for one that had the old name. The new epoch played no part. Another table's column now counts by its id and type, as a sibling's did.

**Test.** `DealingsTest`, `NewKeysIT`, `JdbcSinkIT`.
