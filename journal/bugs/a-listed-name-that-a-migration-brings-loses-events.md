# A listed name that a migration brings costs the changes before it

**Open.** Found by an outside tester of exclusions, who saw it in 0.4.0 too.

**Seen.** With the node stopped, a migration added `ssn` to one table and renamed the excluded `pan` of another to `card`. Both lists were edited to match.
At the start both tables failed, and then went live by themselves. The inserts of the stop had no events. The gap is announced, and the rows end right.

**Cause.** `Relation.of` refuses rows that lack a listed name, and rows from before the migration do.

**Why it is open.** No change was run. These two were turned down on reading the code:
- Dropping the check emits excluded values. If a captured column is renamed and then listed, the earlier rows have it under its old name.
- Waiving it where the catalog's record has the name does the same, as a relay records the present names before it reads its backlog.

Rows in the log have no column numbers. A fix must show, before the relay reaches the migration, that none of the row's captured columns has the listed one's number.

**Tests.** `RelationTest.rowsFromBeforeAListedColumnWasAddedPass` and `rowsFromBeforeAnExcludedColumnWasRenamedPass` are marked as known issues. `aColumnDoesNotPassUnderTheNameThatItHadBeforeItWasListed` holds what a fix must keep.
