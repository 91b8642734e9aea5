# Excluded values came out when Kafka was lost or restored

**Found by** an outside tester of the operator's tools.

**Seen.** The broker came back with an empty or an older disk. With no operator at hand, the node emitted a swapped-out table's excluded column, a backup that it had been holding back, and a column that had been renamed aside.

**Cause.** Nodes wait for the operator if the catalog is lost, but only other topics could show that loss. They had gone back with it.

**Fix.** The catalog has a *reach*: its epoch, and the offset of its last record that began an epoch, withheld a column or was a snapshot. The coordinator stores it in the source before it starts a table, and the relay before it confirms the log that a record came from.
A relay or coordinator that finds less in Kafka than the source has, or than its node has read before, leaves a receipt that no record matches. The catalog then counts as lost for all. The tables that a rebuilt catalog meets are not trusted as first tables.

**Turned down.** Comparing the slot's position with the journal. A late batch can hide the journal's head, so a pause could have stopped the pipeline, and positions mean nothing after a dump.

**First try.** Only the coordinator stored the reach, so a rename that the relay had learned had no witness until its next look.

**Still open, with no fix possible.** A dump that leaves out Tidemark's schema has no reach. If Kafka goes back before a node has run on the new database, neither has a trace of what was withheld. With all of Kafka lost, that is a first start in every respect.

**Cost.** With `exclude_columns`, such a loss stops all output until `resnapshot --restore-catalog`. So does a first start on a copy of a database that a pipeline of that name has captured. One more read of the catalog a second, and one sequence in the source. The relay opens a brief connection when it has a higher reach to store.

**Test.** `KafkaGoesBackIT.exclusionsThatOnlyTheCatalogKnewWaitForTheOperator` and `aRelayWithNoCoordinatorLeavesProofOfWhatItHasLearned`. `soDoExclusionsThatTheSourceHasForgottenToo` is a known issue.
