# `destroy` took another pipeline's node for its own

**Found by** an outside tester of this release's fixes.

**Seen.** Two pipelines shared a config file with `name = "${PIPELINE}"`. `destroy --yes` of the stopped one was refused for as long as the other ran.

**Cause.** `destroy` filled in the config of each node on its machine from its own environment.

**Fix.** It uses that node's environment. Where the system does not show it, as for another user's process or outside Linux, it still uses its own, and so may refuse needlessly.

**Cost.** None.

**Test.** `LocalNodesTest`.
