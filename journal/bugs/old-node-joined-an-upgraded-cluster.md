# A node of 0.6.0 joined an upgraded cluster

**Found by** an independent tester (a model).

**Seen.** It merged, and as coordinator it stopped all output until it was killed. `upgrade` also exited 0 while old nodes ran.

**Cause.** Both guards hung on the version of the stored state, which 0.7.0 did not raise.

**Fix.** `upgrade` always looks for nodes. Control messages have version 2, at which an old node exits and asks to be upgraded.
A new node that was started too early would so end a working cluster. It therefore listens first, and exits if an old coordinator has the source set up.

**Cost.** The first start after an upgrade takes a second longer. The old release's `status` fails beside new nodes.

**Test.** `BesideNodesIT.upgradeRefusesThoughItHasNothingToConvert`, `SignalFormatTest.anEarlierReleaseRefusesWhatThisOneSays`, `ClusterWatchIT.aNodeDoesNotJoinTheClusterOfAnEarlierRelease`. The refused node [still ended old ones](refused-node-stopped-an-old-one.md).
