# Log that cannot be decoded was tried for ever

**Found by** an outside tester of PostgreSQL, who moved a database to another tablespace, and by one of restores, who switched back to a former primary on 15.

**Seen.** The relay failed at the same place every second. No output came, and all tables showed `live`.

**Cause.** Only two errors were known to last. But PostgreSQL cannot decode changes from before the move, nor by a slot whose catalog rows were vacuumed
while its server was a standby.

**Fix.** `LastingErrors` takes an error about something that the catalog lacked to last, if it ends three tails in a row after the same commit. The slot is then replaced, which is a gap and a repair.
A first version [took passing errors for lasting ones](passing-error-dropped-the-slot.md).

**Cost.** The gap reaches to the present, although only part of that log may be unreadable. See [the largest changes](large-changes-have-no-event.md).

**Test.** `UndecodableLogIT`, which also cancels five senders at one place and finds the slot still there.
