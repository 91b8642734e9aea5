# A new column's enum lacked a label in `schemas`

**Found by** an outside tester of the core, as the rest of [another bug](new-enum-label-lost-events.md).

**Seen.** A migration added a column of an enum, and was open while `ADD VALUE` committed. `schemas` lacked the label, though rows had it. No event is lost.

**Cause.** `ALTER TABLE` is described when it runs, before the label exists. `ADD VALUE` describes the type's tables at its commit, and cannot see the column.

**Tried.** `claim_types()` asked for a published table with a new enum column to be described again at the commit, by the trigger of `deferred.sql`. The marked test then passed, as did the rest of its class. It was undone, for two reasons that tests showed:

- The label is still missed if that trigger fires before `ADD VALUE` commits, as when the migration is prepared or makes its constraints immediate.
- A migration that adds such a column and then truncates Tidemark's own tables, which works now, failed with "pending trigger events".

**Fix.** A fingerprint lists the labels of each captured column's enum, under any domains. A lane takes them if they include all that it has, and writes a new schema record.
Whichever of the two commits comes last changes the fingerprint, so this covers every order. There is no gap, no read of the table and no new generation.

**Turned down.** Both triggers could hold a lock on the type until their commits, but a prepared transaction would then have the other's commit refused.
A count of labels in the fingerprint, and a new start where it differs, would read the whole table for one label.

**Cost.** The record comes within a second for each 500 tables, or once nodes run again, so rows with the label can precede it. A mark has each enum's labels once for each table. Checkpoints do not keep them.

**Tests.** `RoutineDdlIT.aColumnGetsTheLabelThatItsEnumGotWhileTheMigrationWasOpen`, `ConsumerFactsTest.aFingerprintAddsALabelAndAnOlderOneTakesNoneOut`,
and `OverlappingDdlIT.aFingerprintGivesANewColumnTheLabelsThatItsEnumHasAtTheCommit`. The last replaces the marked test, which wanted the label in the announcement itself.
