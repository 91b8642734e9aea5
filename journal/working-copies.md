# Working copies are known by how they were made

## The problem

[The first rule](bugs/working-copies-leaked.md) went by likeness: a table's name and columns. It missed a copy under an unrelated name, and one that outlived an unreadable original or a partition.
It also held back an honest `therapy_sessions` beside an excluded `sessions`, which lost that table's first events.

## What the tools do

| tool | how we know | what ties the copy to its original |
|---|---|---|
| pg_repack | Run | `CREATE TABLE AS` with no data, and a log table with a column of the row type. |
| pg-osc | Its source | Two tables made `LIKE` the original, one by `EXECUTE` in a function. A trigger fills one. At the end two renames swap the tables. |
| pg_squeeze | From memory | It makes and drops its table in one transaction, with no command, so nothing publishes it. |
| pgroll | From memory | It copies columns and no tables, so this rule does not concern it. |

## Options

| evidence | verdict |
|---|---|
| `pg_depend` | Has the row type, but nothing for `LIKE` or a query. |
| The transaction's locks alone | Both `LIKE` and a query keep a lock on the original. But so does a migration tool's read of its own, often excluded, table of versions, and a foreign key. |
| The command's text alone | It can hold a whole script, names no schema, and is missing inside an SQL function. |
| **A lock, and the text or the columns (chosen)** | `LIKE` needs the name after that word, and every column. A query needs the name in its own statement, unless that can hide it. |
| A note by the copy's id | A dump changes ids. So a note goes by name, and the triggers move it at a rename and clear it at a birth. |

`pg_locks` lists every session's locks, so a plain `CREATE TABLE` reads it only once the text and the columns have pointed at a table that is left out.

## Invariants

- A table that the triggers saw made is held back only by a note, or as an extension's copy under a table's id. Likeness counts only for a table that is older than the triggers, and the set-up turns that into a note.
- A note names the original, and so outlives it. It counts while that name is excluded, or no readable table has it.
- If a note cannot be written, the command fails.
- A table that has been written to and is published is never taken back.

## Judgements

- An empty original is a template, unless the new table is named after it. A tool that copies an empty table is still caught by its trigger.
- A copy that the patterns exclude gets no note. Otherwise a schema that is built under an excluded name could not be swapped in.
- A copy of an unreadable table is noted only if default privileges have opened it. A later `GRANT` is a decision.
- "Older than the triggers" compares ids. After their counter wraps, a new table can be judged by likeness, and an old one is covered by its note.

## What a trial on real processes changed

At first a query's original needed its name in the statement, or over half of its columns in the copy. That erred both ways:

| `CREATE TABLE AS` | did |
|---|---|
| One secret column through a view, a function or `EXECUTE`, or with `';'` in a literal | It was emitted. |
| A captured table, in a transaction that had read an excluded one with like columns | It was held back. |
| A count over a table outside `include` | It was held back, though 0.7.0 captured it. |

Now a statement that names a view, a user's function or `EXECUTE` is tied to all that its transaction has locked, and any other only to what it names.
Counts of scans before and after the command would be exact. But a trigger at the start cannot tell a temporary table, and would read `pg_locks` for each of those.
A join that takes nothing from an excluded table is still held back. A copy by way of a temporary table is the application's.

## What no trigger can see

`INSERT ... SELECT` into a table with its own column list is no DDL. That is the application's copy, and is in the manual's limits. So is a table made by `EXPLAIN ANALYZE`, which fires no trigger.

The text has since given way to [locks and counts](copies-by-locks-and-counts.md).

**Test.** `WorkingCopiesIT`.
