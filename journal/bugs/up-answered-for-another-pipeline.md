# `up` took another pipeline's nodes for its own

**Found by** an independent tester (a model).

**Seen.** `up` for a second pipeline, with the first one's `--dir`, started nothing and exited 0.

**Cause.** The folder did not say whose nodes it had.

**Fix.** It has the pipeline's name and Kafka's address. While its nodes run, `up` refuses a config that differs in those, unless that pipeline hears the nodes.

**Cost.** None. A folder of an earlier release gets the file at its next `up`.

**Test.** `BesideNodesIT.upDoesNotTakeThemForAnotherPipelines`.
