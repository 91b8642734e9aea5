# One name that was not UTF-8 stopped all tables

**Found by** an independent tester (a model).

**Seen.** In a `SQL_ASCII` database, a column in an excluded schema had a name in Latin-1. After the next restart no table had output.

**Cause.** PostgreSQL fails a whole query that would send such a name, so the relay refused the database if any name in its catalog was one.

**Fix.** That refusal is gone. `IllegibleNames` asks a failed query again: one of all tables leaves out the schemas and tables with such names, and one of given tables is halved until the culprit is alone, which is then refused. The triggers, which gave every table a gap at such a name, log a replacement character, and that definition is refused too.

**Cost.** Nothing in a UTF-8 database. Elsewhere PostgreSQL logs an error at each look at a table that has failed in this way. A table whose own name cannot be converted counts as excluded.

**Test.** `ValuesIT.aNameThatUtf8LacksFailsOnlyItsTable`.

**Turned down.** An SQL function that escapes each name: `check` must work before the set-up, and every query would have to remember it.

An independent tester (a model) then found that an owner with such a name failed `check --sql`. The script now leaves out that role's future tables.
