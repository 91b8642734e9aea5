# A failover that undid the drop of an excluded column let it out

**Found by** an outside tester of the operator's tools.

**Seen.** `pan` was excluded, renamed to `pan_old`, and replaced by a new `pan`. Then `pan_old` was dropped. A lossy failover, or a point-in-time restore, undid the drop, and the table went live with all 100 excluded values.

**Cause.** `ExclusionReview` ended a dropped column's entry just as it ends that of a column which is let in. Neither fault raises the epoch, so that record stood.

**Fix.** An entry says whether a drop ended it. If a column with its number is seen after that, any node withholds it again. It is a suspect, and fails its table until it is listed, if its name is new or the list no longer covers it.
In a new history of the source it is found by name.

**First attempt.** The column that came back passed for one that was first seen when withheld, so `purge` refused to run on a table that held nothing. It now gets no heirs.

**Cost.** One optional field in the catalog's record. If a failover undoes both the addition and the drop of an excluded column, the next column to be added fails its table until it is listed.

**Test.** `UndoneDropTest`.

**Open.** If the column is dropped again before a relay connects, and the new primary's slot has rows from in between, the relay does not withhold it from them. Those rows give only names, and going by the name
would also take out an unrelated later column of that name, so that was not built. This was seen only in `UndoneDropTest.alsoIfItIsDroppedAgainBeforeTheRelayConnects`.
