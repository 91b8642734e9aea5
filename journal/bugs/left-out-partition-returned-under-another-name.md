# A left-out partition could return to its root's topic under another name

**Found by** reading, while the code for kept rows was deleted. That code had also served exclusions.

**Seen.** A partition is excluded, so its rows stay in its root's topic. It is renamed to a name that is included, and its copy is added to them.
A sink that goes by key keeps the rows that were deleted meanwhile, and a consumer that adds up the topic has the others twice.

**Fix.** `LeftRows` refuses the start while another name's latest start was of this relation, in this topic, and has retired with counted rows. The remedy is to include it under the former name first, as a rename then takes the rows back.
A new epoch forgets every relation, so the coordinator records that of a left-out partition again from its list.

Our first version looked only at retired lanes and their counts. On real processes a halt came between the exclusion and the retirement, the lane had only a debt, and the copy began. A debt now counts too, and so does a lane that has yet to retire.

A name that moves back into a topic where it has left `debezium` rows, as after an ignored detach, gets their count in its new lanes' tombstone. It then stops as a namesake does.

That first covered only a return from another topic. But a namesake in a family also moves, within its topic, and so began beside the rows of an ignored drop. Those are now counted from the reports, as their lanes stand still by then.

**Turned down.** Emptying the retired name unasked. A retired lane gets no debt, so a shard that is lost with the mark would keep its rows.

**After a restore.** If the rename lies in a lost history after which the source has other ids, nothing links the two names. A name alone proves nothing either, as two partitions may have traded theirs.
So there is one rule: unless `new-epoch` finds a left-out name with its id, it records as suspects all partitions of the root that lack the name and id of their own last start (`UnfoundPartitions`). No suspect starts while that name has rows in the topic.

| invariant | how |
|---|---|
| Suspects wait until the rows are gone, and not only until the name has a table again. | They are a field of the name's record, with the topic. They had been part of its latest start, which the namesake's start and a move both replace. |
| The remedy waits for no suspect. | A suspect cannot pay its debt, and a new leaf waits for all debts of its family. So a start that only fails or deletes passes that barrier (`PendingTable.holdsUpSuspects`). |
| Two left-out partitions that suspect each other can both be freed. | Each deletes its rows first, and is then held like any suspect. |

Whether a name still has rows goes by its latest report, of an ended lane or a present one. That replaced the special cases for blank and closed lanes.
Our first version also counted an ended lane that owed its rows, and so refused a renamed partition for a moment (seed 8226). About 5,000 runs with partitions showed no other failure.
Partitions that are made later are no suspects. Nor are those that had been started, if the left-out one is known to have been dropped: its rows stood beside theirs before the restore too.

**The price.** After a dump, one left-out partition with rows stops all its siblings, though every name is as it was. Bounds would have cleared them in most cases. But no record has those, a detach can change them, and a lost catalog would lose them.

**A first attempt** suspected siblings only if the name was gone, and kept them in the latest start. After a second epoch its remedy started no table. We did not trace that. By reading, the barrier in the second row explains it.

**Tests.** `TradedNamesIT`, `LeftRowsAfterRestoreIT` and `LeftRowsTest`.
