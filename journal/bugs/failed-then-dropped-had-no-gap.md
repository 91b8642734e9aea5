# A table that failed and was then dropped announced no gap

**Found by** a tester of the client.

**Seen.** Five payments to a table without its replica identity had no events, and after the drop no cut had a `gapPos`.

**Cause.** Only the next start announced the gap.

**Fix.** Retiring a failed lane announces it.

**Turned down.** Reading `events_to` in the client. Every dropped table has one.

**Cost.** None.

**Test.** `ConsumerFactsTest`.
