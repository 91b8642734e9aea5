# A forgotten partition comes back with a gap

**Fixed.** Found by an outside tester of the core.

**Seen.** A partition was made, written to, dropped and forgotten. The source crashed, and its slot fell back to before the `CREATE`. The partition got a second `last_report`
with a gap from 0, though every change was an event. So did a `json` partition that had gone live under `on_drop = "keep"`, whose rows stayed.

**Cause.** The relay read the `CREATE` again and gave the table a route. The mergers dropped the repeat, so the coordinator found a table with a route and no lane.
That is how one looks that went before its first mark, so it was retired with a gap.

**Fix.** A relay does not admit a table if its own shards' journals had passed its creation when the relay began, its relation has no route, and its name's tombstone lists that relation.
The tombstone alone is not enough: a restored source can give the same name and id to a new table, whose changes would be in no event and no gap.

**Cost.** Two more reads of the catalog for each batch of creations that is read again, and one of `schemas` if a table in it may be archived.
By the code, a record of withheld columns that the repeat stores for the dropped relation now stays in the catalog.

**A frozen relay.** One that had the `CREATE` in its buffer, and woke after its successor's table was forgotten, took it for new log. The table's gate was gone by then,
so its route would also have let an excluded column pass if that log was read again.
Now a relay that has read a record with a tombstone asks the source whether it still holds the slot, and only then writes. A successor takes the slot before it does anything,
and one that comes after the question makes the write fail by its version. That costs one round trip for each name that is used again.
After a failover the old primary may still say yes, so the relay also asks the catalog which run of the source is bound.
A position in the tombstone would mean nothing after a failover, and a fresh look at the journal can find the frozen relay's own late batches on top. Neither was built.
A frozen coordinator could add such a route with a start. It now adds none if the tombstone has changed since it chose that start.

**Three more ways,** found by reading:

- Another shard's journal was still behind the creation, so the relay took it for new log. Only the shards of the tombstone count now.
- The name was archived, used again and forgotten again. It came back from the archive without its relations, and now keeps them, as a name that was never archived does.
- Two relations had the name in one lane's life, and then it was archived. A report names only the last, so its record in `schemas` now lists them all.

Going by the name alone was turned down: if the catalog has lost a route that the journal relies on, the repeat must add it again, or changes would be lost in silence.

**Left.** By the code, a name that a table took unannounced can still get a route again while any shard is behind. That name had a true gap, which is then reported twice.

**Tests.** `RereadCreationTest`, `LateStartTest`, `CatalogArchiveIT.aNameThatComesBackAndGoesAgainIsBuriedWithBothRelations` and `HolesTest.aLastReportListsEveryRelationThatWasBuriedWithIt`. The tester's script and its variant with live partitions failed before the fix, and pass with it.
