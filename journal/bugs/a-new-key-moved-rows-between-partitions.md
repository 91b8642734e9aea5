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

**Cost.** A table with several partitions whose key is narrowed or replaced now needs an operator.

**What remains,** by reading. A change to `timestamptz` in a session whose zone is not UTC shifts the values, so they are other keys. A sink that shifts them back can still lose rows.
The record goes with a lost catalog and with a name that the catalog has let go of, and a table of 0.6.0 has none until its audit. `verify` finds the rows that move then.

**Test.** `DealingsTest`, `JdbcSinkIT`.
