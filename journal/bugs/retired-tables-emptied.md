# A restore emptied tables that nothing would fill again

**Found by** an outside tester of restores, and again by one of the operator's tools.

**Seen.** After `pg_upgrade`, or a restore from a dump, an excluded table and a partition that had been dropped under `on_drop = "keep"` each got a
`truncate` and no copy. The kept rows existed nowhere else. A lost journal or lost checkpoints did the same.

**Cause.** A new epoch or a loss damages every lane, and healing truncated every lane that had ever been started.

**Fix.** A retired lane that has rows only notes that it owes a truncate, and emits it when it is next started. After a restore, so does a running lane with
`on_drop = "keep"`, as the other history may lack its table. A refused record already put off its truncate in this way, and the two share the code.

**Turned down.** Putting off every lane's truncate. After a lost journal, a running lane does not know where its topic ends, so its reports would go back.
A table that is dropped under `"keep"` *within* the lost stretch was [fixed later](lost-drop-emptied-kept-rows.md).

**Cost.** A lane's saved state has one more field, which is absent unless it is true.

**Test.** `KeptRowsTest`.
