# A key that is a domain over another schema's type was never copied

**Found by** an outside tester of PostgreSQL.

**Seen.** Every read failed with "permission denied for schema", and the table stayed `copying`.

**Cause.** An enum's operators do not take a domain, so range queries cast the column to its base type by name. That needs a right to the type's schema.

**Fix.** `CASE WHEN true THEN column END` has the base type, and names none. On 14 and 18 the plans are the same as with the cast.

**Turned down.** Granting the schema in the set-up script, which would not cover a table that is made later.

**Cost.** None.

**Test.** `ChangingGrantsIT`.
