# A tool's copy of an excluded table leaked its rows

**Found by** running pg_repack on an excluded table with no grant. Its 5,000 rows reached `early` as `repack.table_N`. The default privileges for new tables had opened the copy, and `*` selected it.

| option | why not, or why |
|---|---|
| Exclude the tools' names | pg-osc works in the table's own schema, and the next tool has other names. |
| Hold back every schema of an extension | It misses pg-osc, and takes TimescaleDB's chunks too. |
| Hold back whatever has an excluded table's columns | `(id, name)` is any table's shape, and a table made `LIKE` an excluded template would lose its first events. |
| **Its columns and its name** | A tool must find its copy again, so it names it after the original. Both together hardly occur by chance. |

`Originals` has the one query, which the triggers, `check` and the coordinator share. It probes the catalog's indexes once for each run of words in the name, so its cost does not grow with the number of tables.
A captured table's copy is held back only if it bears the id and lies in an extension's schema: `orders_new` may be about to replace `orders`, and tables named by a tenant's number can hit an id.

A swap needed more. When `cards` becomes `op_cards`, no `cards` exists yet, so the old table is no copy of anything. A rename to a name with an excluded part is therefore decided at the commit.

A tester partitioned an excluded table as pgslice does, and its rows came out through the copy's partitions. So a partition is judged by its root.

A copy can outlive its original, and then nothing in the catalog shows what it is. So the command that drops or renames an excluded table notes its copies (`copies.sql`).
A note made with the copy would miss those from before the set-up, and would be written for each run of pg_repack. An unlogged table would lose the notes in a crash, so each is a function's comment.

**What remained,** until [evidence replaced the likeness](../working-copies.md). A copy under an unrelated name looks like any table that the application fills. So does one whose original has gone, if that was only unreadable or a partition of an excluded table, or after a dump and restore, as the note goes by the copy's id. A held copy shows as a failed table while it exists.
Only pg_repack itself was run; the names of pg-osc are from memory.

**Test.** `WorkingCopiesIT`.
