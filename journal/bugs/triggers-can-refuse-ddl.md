# The triggers can refuse DDL (partly open)

**Found by** a review of the manual, which said both that they can and that they cannot.

**Seen.** A command fails after half a second, with "Try again", if another transaction holds the secret's view, a publication that the table must leave, or a table that must give way to a new publication.

**Why it stays.** The trigger can wait, go on, or refuse. Waiting holds up the writers who are queued behind the command. Going on gives wrong rows in the first case, and refused updates in the others.
Only refusing harms no data, and PostgreSQL takes the last two locks itself.

The first lock could go if the secret lay in sequences. But `pg_dump` writes a sequence's value, so every dump and every copy made from one would hold the production secret. That was not built.

**Fix,** for the first lock. A receipt proves a message by itself, so while the secret is locked the triggers log zeros in place of the signature. The relay ignores such a message unless it has a receipt.
One question clears all commits that were visible before it, so a flood of forgeries costs few. The counter by which a rewrite is known cannot be signed then, and lies in a table.

**Cost.** If such a message's receipt is lost from the table and the large object alike, its DDL is found only by the fingerprint. So the command is still refused while the large object cannot be used.
Output waits while the commit of such a message awaits a synchronous standby.

**Wrong at first.** The relay took a wait of 50 ms in the index of receipts for a receipt, as it does for signed messages. On a slow server, any role's forgery could have passed.
A member of `pg_write_all_data` could also write a receipt for its own forgery, where in 0.6.0 it needed the secret too. A trigger now keeps it from the receipts and the counters.

**Test.** `SourceHazardsIT.ddlGoesThroughWhileAJobRefreshesEveryView`, and `UnsignedDdlIT`.
