# A parent by `INHERITS` lacked its children's rows in the mirror

**Found by** an independent tester (a model).

**Seen.** A ledger that was partitioned the old way summed to 10,000 in the source and to 0 in the mirror. Every table was exact, and `verify --target` agreed.

**Cause.** Nothing told consumers which tables inherit, so only partitions were put under a root.

**Fix.** A table's description has its `ancestors`, and a change of them writes a record in `schemas`. The mirror has each child inherit from each ancestor that it has, and shows them in one commit, as it does a root's partitions.

- Ancestors go by id. Names would need every child described again at a parent's rename.
- They are listed at every depth, so a table between that is excluded breaks no line. PostgreSQL reads a child once, however many ways lead to it.
- The tables part only while one of them changes its definition. Parting at every commit would lock readers out each time.
- A child must have all its parent's columns. It borrows an empty one for the parent's `_tidemark_lane`, or for one that is excluded only in the child. Blocking the two instead would have stopped mirrors that ran before.

**Cost.** A parent waits for a child that is being copied or has failed. A view that reads a borrowed column of a child blocks the next migration of that family.

**Left.** A child that 0.8.0 described has no `ancestors` until its next DDL or `resnapshot`. `verify --target` checks the links that the mirror has made, and does not compare them with the source's.
A parent with no columns alters no catalog row of a grandchild, which then hears of that parent only at its own next description.

**Tests.** `MirrorInheritanceIT`, and `MirrorIT.aParentByInheritanceHasItsChildrensRows`. That one had been marked as a known issue, but failed for another reason: its tables lacked `REPLICA IDENTITY FULL`.
