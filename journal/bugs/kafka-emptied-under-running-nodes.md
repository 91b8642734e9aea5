# Nodes that outlived all of Kafka never started a table again

**Found by** an outside tester of Kafka.

**Seen.** The broker came back with an empty disk. No table had output, and nothing said why.

**Cause.** Only a relay that starts binds the source, and a running one was restarted for a rebuilt catalog alone.

**Fix.** The relay starts over whenever the catalog lacks its epoch. The new epoch lies above any that the old relay has put into the new journal.

**Cost.** None.

**Test.** `WentBackIT` and `RestoreDetectorTest`.
