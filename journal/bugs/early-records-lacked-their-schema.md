# Records in `early` had columns or a key that `schemas` did not give

**Found by** an outside tester who checked a record of writers and consumers.

**Seen.** After `RENAME COLUMN` on a `debezium` or a stopped table, the client gave an event with the new column and the old schema. After `ADD PRIMARY KEY`, records had a key and the schema none.

**Cause.** A lane wrote a schema only when the columns of its own topic changed.

**Fix.** It writes one for a new key too. When only `early` has the new shape, it repeats the topic's schema with the new one in the field `early`.

**Turned down.** A record with the new columns and a `seq` that is never reached. Consumers that take the highest `seq` for the present schema, as the checker does, would be stuck with it.

The tester's script knows no such field, so it passes only as a copy that reads it.

**Cost.** A consumer that does not know the field is as wrong as before.

**Test.** `ConsumerFactsTest`, and `EventsTest.anEarlyEventMayHaveOtherColumnsThanTheTablesTopic`.
