# A denied topic hid a lost marker, and aborted records became visible

**Found by** a developer, as what the fix for [a similar bug](outage-hid-a-lost-marker.md) left open.

**Seen** in a test on a real broker. A table's partition had lost an abort marker, and its topic was denied during the takeover. Once it was allowed again, the next commit there revealed the aborted records.

**Cause.** The search for open transactions passed over a denied partition, as its shard must go on, and nothing came back to it.

**Fix.** The owner notes those partitions, and what the coordinator said of the last epochs. Before one of them joins a transaction, it looks again and writes the missing marker.
If an earlier takeover has erased the outcome, it gives the shard up, and the next takeover treats that as any [unknown outcome](../lost-markers.md#two-successors-at-once). A partition that is still denied refuses the write.

**Turned down.** Always taking the shard over again. That erases the outcome, so the shard's tables would be copied again. Looking after the partition has joined: a successor's abort could then drop committed records.

**Cost.** Five small requests before the first write to such a partition. Topics that are denied entirely and topics that are denied only for writing no longer wait out their 30 s together.

**Test.** `DeniedMarkerIT`.
