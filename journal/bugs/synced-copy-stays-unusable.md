# A standby's new copy of the slot stays unusable beside overlapping writes

Found by an outside tester of failovers.

**Seen.** Beside transactions of 100 ms that always overlapped, a new copy stayed temporary for the 170 s of the run, and the failover gave a gap. `check` said that events would be lost. The rows ended exact.

**Cause.** A copy lasts only once the primary's slot has reached its `catalog_xmin`. That stood still until a change of the catalog committed.

**Fix.** The coordinator [calls `touch_catalog()`](../trust.md#a-synced-slot). With that call every five seconds, the tester's run had no gap.

**Test.** `CopiedSlotIT.theSlotCatchesUpWithANewCopyBesideOverlappingWrites`.
