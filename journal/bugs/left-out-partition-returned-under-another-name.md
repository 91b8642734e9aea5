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

**After a restore.** If the rename lies in a lost history after which the source has other ids, nothing links the two names. So `new-epoch` records as suspects those partitions of the root whose names have never been started (`UnfoundPartitions`), and each stops in the same way.
The remedy also suits a suspect that is another table, as it deletes the rows that were left. Partitions that are made later are no suspects.

Bounds would have named the partition in most cases, but no record has them, and a detach can change them. Stopping every later partition would have needed no record, but would have stopped a daily job for good.
A partition that takes another's name in that history, or gives its own to another, counts as dropped: its rows stay, as those of any left-out partition that is dropped do.

**Tried for the traded names.** [A patch](../left-out-partition-trades-names.patch) suspects siblings too, and its three new cases of `LeftRowsIT` pass. It is not applied, as after a second epoch the remedy then starts no table.
`aLeftOutPartitionThatARestoreRenamesAndRenumbersStopsUntilItIsCopiedAfresh` shows that, and passes without the patch. The cause was not found.
