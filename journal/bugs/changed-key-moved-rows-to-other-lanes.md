# A key's new order or type sent rows to other Kafka partitions than their deletes (partly open)

**Found by** an outside tester of the clients and connectors.

**Seen.** A `debezium` table had `partitions = 4`, and its primary key went from `(depot, id)` to `(id, depot)`. A sink that goes by the key's fields and read the topic afterwards kept 629 of 1,000 rows.
With `decimal_strings`, a key that went from `numeric(10,2)` to `numeric` left it 601. A sink that kept up had all rows.

**Cause.** A row's lane depends on the order of its key's columns, and only a `numeric` with no scale was hashed without its trailing zeros. The deletes went to the old lanes, and the copy to the new.

**Fix.** Decimal strings are hashed as they stand, as in 0.4.0, since their Kafka keys keep the zeros too. A new order fails the table before any delete. Once the key is put back, the table is repaired.

**Turned down.** Hashing the columns in the order of their names. Tables that 0.4.0 began must keep their hashes, so a new sibling or namesake of one would put the same key in another lane.

**Cost.** Such a table fails even if all its sinks keep up.

**Still open.** A lane compares the new key only with that of the rows which it counts. So nothing is refused if the table was emptied in between, as by a drop, a time with another key or none, or `resnapshot --fresh`.
A fix needs the first order to be stored with the placement.

**Tests.** `LanesOfKeysTest.aDecimalStringKeepsItsLaneWhenItsColumnLosesItsScale` and `KeyOrderTest`, in which `itFailsTooIfItWasEmptiedBetweenTheTwoKeys` is marked as a known issue.
