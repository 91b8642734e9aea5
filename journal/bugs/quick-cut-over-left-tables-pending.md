# A quick move to a restored server left every table pending

**Found by** an outside tester of the operator's tools. No release had it.

**Seen.** The source's address moved to a restored server under running nodes. Each table got its `truncate`, and then stayed `pending` until the coordinator was restarted. Nothing said why.

**Cause.** The coordinator leaves the tables alone while its database is not the one that the relay has bound. If the relay was first, the coordinator's session was the stale one.
It compared a remembered identity and never used that connection again, so it never found it dead.

**Fix.** The difference is an error, which shows in `status` and brings a new session.

**Cost.** If the coordinator is first, that error shows until the relay has met the new server.

**Test.** `PatientReconcilerTest.aStartDoesNotWaitOnASessionToADatabaseThatTheRelayHasLeft`.
