# A cut was called exact while it lacked a table

**Found by** an outside tester of the client, twice.

**Seen.** One transaction created a table and moved rows into it. Cuts of a subscription to all tables said `isExact()` with those rows gone and the table not listed.
At a first start with 1,000 tables, cuts were exact with 600 of them. A table that took a dropped one's name passed as `RETIRED`.

**Cause.** A table has no lane until the coordinator starts it, and nothing said that one was still to come. Also, a report beyond the cut could make a table `RETIRED` that
was half copied at the cut.

**Fix.** Heartbeats carry a roll call: the included tables that the reports do not account for. A merger dates it by the last commit that the heartbeat's token saw, and passes
it on in `progress`. The client cuts no later than that, and lists the absent tables as `PENDING`.

**Turned down.** Announcing every new table in the log. It needs the event triggers, which are optional, and does not cover a first start.

**Cost.** The coordinator lists the source's tables up to five times a second, and about once with thousands. Consumers of all tables' rows lag a few tenths of a second more,
and stand still while there is no coordinator. Marks and reports have one more field, which 0.4.0's consumers pass over.

**Left.** A table that is made and dropped between two roll calls is never captured, so a cut within its life lacks it.

**Tests.** `ExactCutTest`, `ConsumerFactsTest`, `NewTablesIT`.

**Still open.** `IdlePipelineIT` shows the table that leaves no trace, and is expected to fail. Publishing new tables from the trigger [was undone](new-table-has-no-events-at-first.md). Announcing such a table at its drop should work, and has not been tried.
