# A partition that was detached at once was placed as a plain table

**Found by** `KeptPartitionsIT`, which failed once under load. A review rejected the wait that hid it.

**Seen.** Its rows never reached the root's topic, and nothing asked.

**Cause.** The catalog's first word on a table stands. The coordinator listed it after the detach, and before the relay had read its arrival.

**Fix.** Where topics can depend on parents, the coordinator places a later table only once a shard has reported beyond its list. By then the relay has placed any that the log announces. The test's wait is gone.

**Cost.** With such a config, a table that the log does not announce starts up to a second later. One that it does announce always gets the relay's choice of lanes, where either could come first.

**Test.** `TableReconcilerTest.aLaterTableIsLeftToTheRelayWhichKnowsItsFirstParents`.
