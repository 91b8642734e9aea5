# Working copies are known by locks and counts of reads

## The problem

[The second rule](working-copies.md) looked for the original's name in the command's text. [Four leaks](bugs/ordinary-copies-of-an-excluded-table-leaked.md) followed, and each had one shape:
whatever the rule failed to understand counted as harmless. The rule is now the other way round. A lock ties a new table to its original unless something shows that it is not to blame.

## Options

| evidence | verdict |
|---|---|
| A better regular expression | Unicode escapes, nested comments and `standard_conforming_strings` come next, and each miss is a leak. |
| Locks alone | Never misses a name. But a migration tool reads its own table of versions in the same transaction, and a foreign key takes the lock that `LIKE` does. |
| Locks before and after the command | PostgreSQL has locked what a query names before the first trigger fires. |
| The session's counts of reads, at the end alone | They include earlier transactions whose counts have not been flushed. |
| **For a query: a lock, unless the counts before and after are equal (chosen)** | Scans and fetched blocks together, as a scan by `ctid` or of an index alone counts as no scan of the table. |
| **For `LIKE`: a lock, and every column with its type (chosen)** | `LIKE` reads nothing, so counts say nothing. |
| Turning parallel plans off, so that counts are always whole | It would slow the application's own large queries. |

## What a second tester changed

The first version used the text only to rule `LIKE` out. Where counts prove nothing, it tied every locked table, or for a query with no rows each that shared a column name. An independent tester (a model) showed that to err both ways, where 0.8.0 had not:

| table | did | why |
|---|---|---|
| `SELECT pan AS p FROM cards WITH NO DATA`, filled later | It leaked. | Nothing was read, and no name was shared. |
| Any from a query, beside an event trigger that logs DDL to an excluded table | It was held back. | An insert fetches blocks, and so passed for a read. |
| A rebuilt table of over 8 MB, after a tool had read its excluded table of versions | It was held back. | A parallel plan was possible. |

The server records nothing that tells these apart, so the text got a second use of the same kind. It is not split or matched against a grammar. A locked table that was not read is cleared if its name is nowhere in the text, and if no text is to be had, nothing is cleared.
A table that a function has only written to counts if it lost or changed rows, and the copy has most of its columns.

## Where counts prove nothing

| case | what counts |
|---|---|
| Parallel workers count for themselves, and a parallel `UNION ALL` gives whole tables to them. They are possible once the locked tables together reach `min_parallel_table_scan_size`, or if a setting forces them. | Each locked table that the text may name |
| The query gave no rows. | The same |
| `track_counts` is off. | Each locked table |
| The query read a temporary table to which the transaction has written since its birth. | The same |

## Notes

A note still bears the copy's name, as a dump changes ids. But it follows every rename, and nothing about the original ends it. A copy under an excluded name gets one too. The upgrade drops those that had lapsed under 0.8.0, if their tables are captured. A temporary table's note is its id in a setting of the session.

A trigger's function is text to the server too, so there the name must still be looked for. It is matched as words, with no grammar. Only a table to which the trigger's maker may insert is tied.

## Cost

On PostgreSQL 18, on a machine with a load of 60 to 70, so the figures are rough:

| | 0.8.0 | now |
|---|---|---|
| 200 tables by `LIKE`, in one transaction | 4.0 s | 3.9 s |
| 2,000 of them | 34 s | 63 s |
| 2,000 with their own columns | 35 s | 33 s |
| 200 by a query | 3.5 s | 4.3 s |
| A temporary table with its own columns, made and dropped | 1.1 ms | 1.8 ms |
| One by a query | 2.5 ms | 5.9 ms |

`pg_locks` copies the whole lock table, so that part grows with the square of the tables in one transaction. It was a fifth of the time for 700 tables by `LIKE`, which take 7,000 locks, about all that stock settings allow. No function lists one session's locks.

The second tester found a temporary table from 700 captured partitions five times slower than under 0.8.0, as each partition was judged alone. Captured tables are now set aside by one query. That was not timed again. Partitions that are not captured are still judged one by one.

## What remains

- A temporary table with its own columns that an earlier transaction filled is the application's copy, like any such table. `RESET ALL` forgets a session's notes.
- A query on small tables can get workers if its cost is high. A table that only they read is then missed.
- A function that only workers run takes its locks in those workers.
- Values that reach a query through a variable, or through a cursor that has read them before, are the application's copy.
- An honest table is held back if its query deletes rows that an excluded table refers to, as the foreign key reads that. So is one made `LIKE` a view that uses an excluded table at all.

**Test.** `WorkingCopiesIT`.
