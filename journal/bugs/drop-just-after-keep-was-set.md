# A table that was dropped just after `on_drop = "keep"` was set was emptied

**Found by** a review of the manual against the brief.

**Seen.** The nodes were stopped for the new config, and a partition was dropped meanwhile. It got a `truncate`.

**Cause.** Settings reached a merger only in a start mark. A drop that was logged before that mark was merged under the old ones.

**Fix.** The relay writes into the drop's entry whether its config keeps the table. For a drop that is not logged, the coordinator asks its config before it retires the table.
Both go by the parents that the table was placed under.

**Turned down.** Letting every `truncate` wait for the coordinator's retire mark. A table that is dropped and made again in one transaction would lose its first events.

**Still open.** PostgreSQL does not say whose partition a dropped table was. So a parent's key misses a table that was attached after it was placed. And if any section says `"delete"`,
only the table's own counts, as it may have moved under that parent, and its rows would then stay wrongly however late the drop.

**Tried, and undone.** Letting the first parent's `"keep"` count whatever other sections say. A partition that had long been live under a `"delete"` parent then kept its rows at its drop, with no change of config and no error.
The two cases have the same config, placement and lane settings, and the drop names no parent, so no rule over those gets both right. A fix must store each change of a table's parents, and log it for the time when no node runs.

**Cost.** A former partition is kept if its first parent gets the key after the detach. A drop's entry in the journal has one more field, which is absent unless the table is kept.

**Test.** `KeptRowsIT`, and `OnDropTest.anotherTablesDeleteDoesNotConcernIt` for what is open.
