# The catalog's recovery judged a shard by the end of `schemas`

**Found by** a developer, by reading.

**Seen** in tests on a real broker. With one stray record in `schemas` and no report yet, the recovery refused, and asked for a new pipeline. With `schemas` and `progress` both empty, it left out the tables that the checkpoint knew, so they could be placed again.

**Cause.** It read a shard's checkpoint only if its partition of `schemas` ended above zero, and then insisted on one.

**Fix.** It reads the checkpoint of every shard that has no full report. It insists on one only if `schemas` has a record of Tidemark's, or has been trimmed.

**Cost.** None to speak of.

**Test.** `TopicsIT.aStrayRecordInSchemasDoesNotPassForSuchATable` and `checkpointsPlaceTheTablesThoughSchemasIsEmptyToo`.
