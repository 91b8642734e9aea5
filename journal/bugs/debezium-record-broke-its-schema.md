# A `debezium` record did not fit its own schema

**Found by** an outside tester of the clients.

**Seen.** After `ADD COLUMN … NOT NULL DEFAULT`, each row got an update whose `before` had null in a required field. Kafka Connect's converter stops there for good.

**Cause.** A repair emits the old rows under the new shape. A column that was made NOT NULL during a gap does the same.

**Fix.** A record that has null in a required column carries a schema in which that column is optional. Other records are unchanged.

**Turned down.** Making every column optional, which changes the tables that sinks create.

**Cost.** With `debezium_schemas`, each image is split once more.

**Test.** `ConnectSchemasTest`.
