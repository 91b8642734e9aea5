# A large relay passed a change that ended a small merger

**Found by** a review of the fix for [a small relay](small-relay-stopped-beside-a-large-node.md).

**Seen.** The relay had 1 GB and a merger 256 MB. An update of a row of 32 MiB ended the merger's node in `arrow`. In `json` it passed.

**Cause.** Only the relay compared a change with its heap.

**Fix.** `HeapRoom` has the limit for all roles. A merger checks a batch before it joins its parts, and a staged chunk as it opens it. Its node then reports `OUTGROWN`, and the work moves to larger ones.
A reader checks each row, and its task is tried again, perhaps on another node.

A merger allows 10 MiB more than a relay. Nodes whose heaps differ by under 56 MB can count as alike, and then no work would move.

**Cost.** If the large node is gone, that shard waits and `status` names the heap that it needs, even in a format in which the change would have fitted.

**Test.** `LargeRowsIT.anUpdateThatALargeRelayHasPassedLeavesASmallMerger`.
