# A new table's first changes had no events

**Found by** a review of the manual against the brief, and shown by an outside tester who checked a record of writers and consumers.

**Cause.** A table cannot be published before it has `REPLICA IDENTITY FULL`, or PostgreSQL would refuse its updates. Only a new partition got both in its own transaction.

**Fix.** The same trigger takes any included new table that Tidemark's role may read already. It grants nothing, and looks again at a `GRANT` in the same transaction, or when the identity is set.

The missing identity had shielded four things by accident, and each now has a guard:

- A rebuild or copy of an excluded table, or of one with excluded columns. The trigger passes over a table with half of the same column names. This is a guess, which errs towards the old behaviour.
- A table that its own transaction renames, or gives an excluded column's name. The relay leaves it to the coordinator. Nor does a table that `exclude` narrowly misses get a route.
- A table that is about to be attached, and would be placed without its parents. The trigger waits for the attach.
- `SET UNLOGGED`, which PostgreSQL refuses for a published table. A trigger unpublishes the table first. It has only the command's text to go by.

An attached table that a vacuum had emptied passed for one that never had a row. It now begins with a gap.

**Turned down.** Granting in the trigger, which no operator has agreed to. Publishing a table with no grant, and leaving it to the relay to hold its rows back.

**A wrong guess.** A warning seemed harmless, but one that names a table in bytes that the client's encoding lacks fails the command.

**Cost.** Scratch tables that `include` matches are captured, where they used to fail. New tables get their shard by name, not by load. `ALTER TABLE` fires two more triggers, and `GRANT` one.

**Still open.** The tables that the trigger passes over. `CREATE TABLE AS` writes its rows before any trigger can publish the table. A `GRANT` in a later transaction holds no lock, and taking one for the identity would hold writers up.

**Tests.** `NewTableTriggersIT`, `NewTableSecretsIT`, and `OpenBugsOfOutputIT`, where the open case is marked as a known issue.
