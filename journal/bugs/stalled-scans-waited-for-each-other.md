# Scans whose readers had stalled waited for ever

**Found by** the simulator, in seed 113170 of a02a452b.

**Seen.** Three readers each held one table's scan, and hung for some seconds. They recovered, but no scan went past 4%, and each kept its snapshot open. No row was wrong.

**Cause.** A reader that had stalled once got no more pieces, as another was to join its snapshot and do the rest. Every other reader was waiting in the same way. One scan and one free reader are enough.

**Fix.** Until another reader has joined, one that has stalled still gets a piece at a time. Its pieces stay free for the others, so a reader that never wakes holds nothing up.

**Test.** `CopyingTest.aScanGoesOnAfterItsReaderHasStalledIfNoOtherIsFreeToJoin` failed without the fix, and the seed passes with it.
