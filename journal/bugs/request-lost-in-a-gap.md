# `pause` exited 0 and had no effect

**Found by** an outside tester of the operator's tools.

**Seen.** The slot had been lost, and its successor waited for an open transaction. `pause` succeeded, nothing was paused, and every table was read again. `resnapshot --fresh` went the same way.

**Cause.** A position beyond the mark was taken for its effect, but a new slot begins after the mark.

**Fix.** The commands look for their effect in `progress`, and write again the marks that had none. After three tries they exit 1.

**A second case.** A command that had exited 1, because no node ran or its time was up, could not write again. So the source now keeps each request, encrypted, until a relay has confirmed it.
Those that a new slot has passed over are logged again in their order, by the next relay or the next command, whichever comes first.

**Turned down.** Keeping them in Kafka for the coordinator to write. One that was taken for dead could then pause after a later `resume`, unless marks and checkpoints numbered the requests.

**Cost.** Repairs may begin in the moment between the gap and the second mark. A request from the last second before the slot was lost may take effect twice.
Requests were at first kept in a comment, which [stopped the relay](audit-trigger-stopped-the-relay.md) under some event triggers. A restore of the source or of Kafka still cancels one that waits.

**Test.** `RequestsInAGapIT` and `KeptRequestsIT`.
