# A forgotten partition comes back with a gap

**Fixed.** Found by an outside tester of the core.

**Seen.** A partition was made, written to, dropped and forgotten. The source crashed, and its slot fell back to before the `CREATE`. The partition got a second `last_report`
with a gap from 0, though every change was an event. So did a `json` partition that had gone live under `on_drop = "keep"`, whose rows stayed.

**Cause.** The relay read the `CREATE` again and gave the table a route. The mergers dropped the repeat, so the coordinator found a table with a route and no lane.
That is how one looks that went before its first mark, so it was retired with a gap.

**Fix.** A relay does not admit a table if every shard's journal had passed its creation when the relay began, its relation has no route, and its name's tombstone lists that relation.
The tombstone alone is not enough: a restored source can give the same name and id to a new table, whose changes would be in no event and no gap.

**Cost.** Two more reads of the catalog for each batch of creations that is read again, and one of `schemas` if a table in it may be archived.
By the code, a record of withheld columns that the repeat stores for the dropped relation now stays in the catalog.

**A frozen relay.** One that had the `CREATE` in its buffer, and woke after its successor's table was forgotten, took it for new log. The table's gate was gone by then,
so its route would also have let an excluded column pass if that log was read again.
Now a relay that has read a record with a tombstone asks the source whether it still holds the slot, and only then writes. A successor takes the slot before it does anything,
and one that comes after the question makes the write fail by its version. That costs one round trip for each name that is used again.
A position in the tombstone would mean nothing after a failover, and a fresh look at the journal can find the frozen relay's own late batches on top. Neither was built.
A frozen coordinator could add such a route with a start. It now adds none if the tombstone has changed since it chose that start.

**Open.** By the code, the gap remains if the name was archived, used again and forgotten again within the repeated log, as its tombstone then lacks the first relation.

**Tests.** `RereadCreationTest` and `LateStartTest`. The tester's script and its variant with live partitions failed before the fix, and pass with it.
