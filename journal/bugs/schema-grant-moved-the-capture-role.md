# A grant on Tidemark's schema had columns judged by another role's rights

**Found by** an outside tester of the fixes to DDL and exclusions.

**Cause.** The triggers took the first role that may use the schema for the one that Tidemark logs in as. A grant to another role could change the answer, and always did if Tidemark's role owned the schema.

**Fix.** The set-up script writes the role's name into a comment, and so does each relay and coordinator as it connects. The schema's grants serve only if no role has that name any more.

**Turned down.** Putting the name into the function's body would miss a change of `source.url` to a superuser, who need not run the script again. The role's id does not survive a dump.

**Cost.** One more query when a relay or a coordinator starts.

**Test.** `ColumnGrantsIT`: `columnsAreJudgedByTheRoleOfTheNodesWhoeverElseMayUseTheSchema` and the one after it.
