# A new column's enum can lack a label in `schemas` (open)

**Found by** an outside tester of the core, as the rest of [another bug](new-enum-label-lost-events.md).

**Seen.** A migration added a column of an enum, and was open while `ADD VALUE` committed. `schemas` lacked the label, though rows had it. No event is lost.

**Cause.** `ALTER TABLE` is described when it runs, before the label exists. `ADD VALUE` describes the type's tables at its commit, and cannot see the column.

**Tried.** `claim_types()` asked for a published table with a new enum column to be described again at the commit, by the trigger of `deferred.sql`. The marked test then passed, as did the rest of its class. It was undone, for two reasons that tests showed:

- The label is still missed if that trigger fires before `ADD VALUE` commits, as when the migration is prepared or makes its constraints immediate.
- A migration that adds such a column and then truncates Tidemark's own tables, which works now, failed with "pending trigger events".

**Not tried.** A fix is not impossible. Both triggers could hold a lock on the type until their commits, but a prepared transaction would then have the other's commit refused.
Or a merger that finds a new label in a fingerprint could ask for a new definition. That covers every order, a second late. But a fingerprint has only hashes of labels, also of those inside composites, which a definition does not list.

**Test.** `OverlappingDdlIT.aNewColumnIsAnnouncedWithTheLabelsThatItsEnumHasAtTheCommit`, marked as a known issue.
