# With `on_schema_change = "stop"`, a table that had left the publication was never repaired by itself

**Found by** an outside tester of the core. It came with the fix of [stop-bypassed-while-not-logged](stop-bypassed-while-not-logged.md), and was in no release.

**Seen.** After `REPLICA IDENTITY DEFAULT` and then `FULL`, the table stayed `failed` with "its schema changed".

**Cause.** The fingerprint from before the gap was compared whole, and it names the table's row in the publication, which is new after each return. The test's made-up fingerprints had no such part.

**Fix.** That part is a field of its own, and a start leaves it out of the next comparison. The start's repair covers whatever was not logged.

**Cost.** One more number in each fingerprint. A table that is out of the publication at the upgrade from 0.4.0 has only the old form, and still waits for `resnapshot`.

**Test.** `UnannouncedRewriteTest`, and `NeedlessCopiesIT.aTableThatIsPublishedAgainContinuesOnlyAcrossAGap` with real fingerprints.
