# A new partition gave back a schema that had been revoked

**Found by** an outside tester of the fixes.

**Seen.** After `REVOKE USAGE ON SCHEMA`, an ordinary role made its next partition there. Every table of the schema was repaired, and rows from after the revoke reached Kafka.

**Cause.** The trigger granted `USAGE` whenever Tidemark's role lacked it, and copied the grant of a table whose schema the role could not use.

**Fix.** A table in a closed schema is no precedent. The trigger grants a schema only if that opens no table which was there before.

**Cost.** In such a schema a new partition fails until someone grants the schema, and has a gap. Nothing tells a schema that was never granted from one that was revoked along with all of its tables.
So that one is granted again for a partition of a table that the role may read elsewhere, which opens only the new partition.

**Test.** `PartitionGrantsIT.aSchemaThatWasRevokedStaysClosed`, and the one after it.
