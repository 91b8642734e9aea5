# A transaction that was open at a first start had no events

**Found by** the simulator, and answered then by narrowing P2. An outside tester who checked a record of writers and consumers showed it on real processes.

**Seen.** Inserts that committed after a new pipeline's table was `copying` had no event, and no gap was announced.

**Cause.** PostgreSQL decides whether to send a change by the publication as it was when the change was made. A first start announces no gap, but did not wait for the transactions that had written before the table was published.

**Fix.** `StartMarkGuard` holds a first start back until every transaction that was open when the table was published has ended. The lane is `pending` and `waiting` meanwhile. P2 has its earlier
wording again, and the simulator's `EventOracle` lost the excuse that went with the narrowing.

**A first version had a hole,** which the simulator found in one of 22,000 seeds. It did not wait if any lane of the table had moved, as after a gap, yet the other lanes still took the start to be on time. Such a start now counts as late.

**Turned down.** Announcing a gap up to the barrier. Nearly every new pipeline on a busy server would then raise the alarm for lost events.

**Cost.** A new pipeline waits for open transactions twice, once before the start and once after it. Changes that commit during the first wait come with the copy, not as events.

**Tests.** `TableReconcilerTest.aFirstStartWaitsForTheTransactionsThatWereOpenBeforeItsTableWasLogged`, and `SimulatorTest`, which fails without the fix.
