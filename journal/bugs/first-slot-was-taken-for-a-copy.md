# A first slot was taken for a copy

**Found by** an outside tester of the [slot's floor](new-slot-missed-ddl.md). No release had the bug.

**Seen.** A relay ended while a first slot awaited its floor. The next warned that the slot "may be a copy that skips commits", replaced it, and waited for open transactions again. The output was right.

**Cause.** The slot's timeline was recorded only with its floor.

**Fix.** A relay also records it just before it makes a slot.

**Test.** `NewSlotIT.aFirstSlotThatAwaitsItsFloorIsNotTakenForACopy`, which failed without the fix.
