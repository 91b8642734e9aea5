# A long-lived watcher missed running nodes

**Found by** the long fault suite, in which it was the one failure of 46. No release had it.

**Seen.** After each of three brokers had been killed, the nodes were restarted in turn, and the test gave up waiting for the third to join. It had joined within four seconds, and a new `status` listed all three.

**Cause.** While a node was missing, each view looked at the control topics' last records for word of a quota, and threw away whatever else that look fetched. The look ends when a message arrives,
so a watcher that is asked again and again can fall into step with the messages, and hear none. The loss is proved by a test. That it caused this one failure is inferred, as the run kept no trace of the watcher.

**Wrong guess.** That the coordinator's term had fallen, so that the watcher ignored the new one. Terms only rise while a node remembers one.

**Fix.** Only a watcher that has just begun to listen looks back. Later it hears that word like any other.

**Cost.** None.

**Test.** `ClusterWatchIT`.
