# A table that was published at its creation let secrets out

**Found by** an outside tester of the fixes. No release had it.

**Seen.** A table was made under default privileges, and a later command gave it a column with an excluded name, or with an excluded table's row type. Its values reached Kafka.
So did the rows of a scratch table that one transaction made, revoked, filled and dropped. After a revoke, a publication with a column list also [broke such a table's updates](revoked-table-broke-updates.md).

**Cause.** The [fix for a new table's first events](new-table-has-no-events-at-first.md) judged a table as `CREATE TABLE` left it, which does not show what it is for. Before that, somebody had to set its replica identity.

**Fix.** That fix is undone. Each of its guards was a guess, and no rule at creation can foresee later commands. A partition differs, as it has the columns and the purpose of its parent.

**Cost.** The old bug is back: a new table's first changes lie in an announced gap, and one that is dropped at once leaves no trace.

**Test.** `NewTableSecretsIT`.
