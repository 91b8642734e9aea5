# The triggers can refuse DDL (open)

**Found by** a review of the manual, which said both that they can and that they cannot.

**Seen.** A command fails after half a second, with "Try again", if another transaction holds the secret's view, a publication that the table must leave, or a table that must give way to a new publication.

**Why it stays.** The trigger can wait, go on, or refuse. Waiting holds up the writers who are queued behind the command. Going on gives wrong rows in the first case, and refused updates in the others.
Only refusing harms no data, and PostgreSQL takes the last two locks itself.

The first lock could go if the secret lay in sequences. But `pg_dump` writes a sequence's value, so every dump and every copy made from one would hold the production secret. That was not built.

**Changed.** The manual no longer says that they cannot.

**Test.** `SourceHazardsIT.ddlGoesThroughWhileAJobRefreshesEveryView`, expected to fail.
