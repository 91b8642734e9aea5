# `destroy` exited 0 and left the slot

**Found by** an outside tester of the operator's tools.

**Seen.** With `source.url` naming another database, `check` advised `destroy`. That deleted the topics, and with them the only record of the bound database, whose slot and triggers remained.

**Cause.** `destroy` never compared the catalog's binding with the source.

**Fix.** It makes the comparison that `check` makes, and refuses before it removes anything. The advice now says to use the old `source.url`.

**A second case.** With the broker down, `destroy` could not hear running nodes, and dropped the slot under them. It now looks for their connections in the source. A node without Kafka opens no new one, so it also looks among its machine's processes for a node whose config has the same name and brokers. A node on another machine that has lost both Kafka and its connections cannot be told from a stopped one.

**Cost.** None.

**Test.** `DestroyIT`. Its `destroyIsRefusedUnderANodeOnAnotherMachineThatHasNoConnectionLeft` shows the open case, and is a known issue.
