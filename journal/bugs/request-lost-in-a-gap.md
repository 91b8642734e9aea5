# `pause` exited 0 and had no effect (partly open)

**Found by** an outside tester of the operator's tools.

**Seen.** The slot had been lost, and its successor waited for an open transaction. `pause` succeeded, nothing was paused, and every table was read again. `resnapshot --fresh` went the same way.

**Cause.** A position beyond the mark was taken for its effect, but a new slot begins after the mark.

**Fix.** The commands look for their effect in `progress`, and write again the marks that had none. After three tries they exit 1.

**Open.** A command that has exited 1, because no node ran or its time was up, cannot write again. Its message now says that a gap cancels the request.
A fix needs requests to be kept in Kafka, with the coordinator writing their marks. That was not built.

**Cost.** Repairs may begin in the moment between the gap and the second mark.

**Test.** `RequestsInAGapIT`, which also has the open part as a known issue.
