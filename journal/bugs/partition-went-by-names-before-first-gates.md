# A partition went by its names before its siblings had gates

A new pipeline sights its restricted tables, and gives them gates only once it has a slot. A migration in between can move a secret to a captured name and leave all names as they were. The sighted partitions show that by their column ids. One that is made afterwards has fresh ids, so it emitted the secret.

**Fix.** Such a partition gets no gate while its included siblings are only sighted (`GateView.awaitsFirstGates`). Its rows are refused until then, and it takes over what their gates deny or doubt.
Doubting it outright would have needed an operator for every partition that is born in a first start. The price is that its first changes have no events, as its siblings' have none yet.

**Two holes were left,** both found by reading.

- If every sighted sibling is dropped or detached before it has a gate, no id is left to compare. So the first sight also records the root, until one of its partitions has a gate. A partition under such a root that has no sibling left waits for `allow`.
- The coordinator sighted a later partition too, by its fresh ids, which then vouched for it. Under a recorded root it no longer does.

A sighted partition that is then left out would never get a gate, so its siblings no longer wait for it. The cost is one `allow` if a job replaces all of a restricted table's partitions during a first start.

**Test.** `NewTablesTest.aPartitionSharesTheDoubtOfASightedSiblingsFirstGate`, and `EndedGatesTest`.
