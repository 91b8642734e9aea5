# `pos` fell although the source had kept its history

**Found by** the simulator, and shown on real processes by an outside tester of histories.

**Seen.** The checkpoints, `progress` and the journal were deleted, and a crash had moved the slot back. The `truncate` came below earlier records.

**Cause.** A merger with no memory began at the oldest batch, and obeyed the old start mark again.

**Fix.** Such a merger goes on from the journal's end, or from where the source's log ended when the relay began, if that is further.

**Cost.** None.

**Test.** `OtherHistoryTest`.
