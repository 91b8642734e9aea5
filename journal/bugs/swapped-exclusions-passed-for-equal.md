# Nodes with swapped lists of exclusions passed for agreeing

**Found by** an outside tester of upgrades, as a lead. No release has it.

**Seen.** In a unit test, two configs had one hash when two tables exchanged `["pan"]` and `["ssn"]`. It was not run on real nodes.
The coordinator lets a withheld column in again only once all nodes have the same hash. So during a rolling restart, one with the older config could lift a newer exclusion.

**Cause.** The hash was a sum of each section's `String.hashCode`. That is linear, so it does not show which section has which of two equally long lists.

**Fix.** One XXH3 hash covers the sorted sections and their sorted lists, each with its length.

**Cost.** None. The hash travels only in the beats of running nodes, and 0.4.0 has none.

**Test.** `ConfigTest.otherExclusionsHaveAnotherHash`.
