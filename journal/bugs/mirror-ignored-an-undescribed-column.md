# The mirror left out a column that no schema described

**Found by** an independent tester (a model).

**Seen.** Brokers lost the record of `schemas` for an `ADD COLUMN`, and the node did not notice. The mirror stored the rows without that column, and called the table exact.

**Cause.** On the mirror's side, it took from each row only the columns that the schema named.

**Fix.** It notes any other column with the lane's rows. The table is then `blocked` until a new copy replaces those rows. The client does not throw, as that would stop every table at a record which stays in the topic.

**Cost.** One lookup in a set for each value.

**Test.** `MirrorTablesIT.aRowWithAColumnThatItsSchemaLacksBlocksTheTableUntilANewCopy`.
