# A forgotten partition comes back with a gap

**Fixed** for a relay that begins in old log, and **open** for one that wakes in it. Found by an outside tester of the core.

**Seen.** A partition was made, written to, dropped and forgotten. The source crashed, and its slot fell back to before the `CREATE`. The partition got a second `last_report`
with a gap from 0, though every change was an event. So did a `json` partition that had gone live under `on_drop = "keep"`, whose rows stayed.

**Cause.** The relay read the `CREATE` again and gave the table a route. The mergers dropped the repeat, so the coordinator found a table with a route and no lane.
That is how one looks that went before its first mark, so it was retired with a gap.

**Fix.** A relay does not admit a table if every shard's journal had passed its creation when the relay began, its relation has no route, and its name's tombstone lists that relation.
The tombstone alone is not enough: a restored source can give the same name and id to a new table, whose changes would be in no event and no gap.

**Cost.** Two more reads of the catalog for each batch of creations that is read again, and one of `schemas` if a table in it may be archived.
By the code, a record of withheld columns that the repeat stores for the dropped relation now stays in the catalog.

**Open.** A relay that is frozen with the `CREATE` in its buffer, and wakes after its successor's table is forgotten, takes it for new log. A fix needs a position in the tombstone, or a fresh look at the journal. Neither was tried.
By the code, the gap also remains if the name was archived, used again and forgotten again within the repeated log, as its tombstone then lacks the first relation.

**Tests.** `RereadCreationTest`, in which `norFromARelayThatWasFrozenJustBeforeIt` is the known issue. The tester's script and its variant with live partitions failed before the fix, and pass with it.
