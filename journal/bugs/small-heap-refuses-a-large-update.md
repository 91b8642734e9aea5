# A node of 256 MB no longer passes an update of a row of 32 MB

**Found by** the long test `WorkloadIT.rowsAtTheLimitPassThroughOneNode`, at 7540cd13. **It is open.**

**Seen.** The test timed out. Every 30 s the relay logged that the change has over a sixth of its heap, and asked for 512 MB.

**Cause.** The old and the new row have 64 MB together. Release 0.6.0 has the same rule, and `LargeRowsIT.anUpdateThatIsTooLargeForTheHeapWaitsForALargerOne` demands that wait of the same heap.
The long test is older than the rule, so it has probably failed since 2d02f1ee. We did not run it on 0.6.0.

**Tried.** Nothing, for lack of time. The test is unchanged, and marked.
