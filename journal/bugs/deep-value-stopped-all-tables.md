# A value that was too deep to print stopped all tables

**Found by** an outside tester of the fix for [a passing error](passing-error-dropped-the-slot.md).

**Seen.** One row had a `tsquery[]` of 18,000 terms. The WAL sender ran out of stack at each try, and no table had output, while all showed `live`.

**Cause.** Only listed errors were passed over, and any other was tried for ever. No such list can be whole.

**Fix.** Errors about data or limits (SQLSTATE classes 22 and 54) are passed over at the third try at one place. Any other is passed over once it has come back at one place for an hour,
unless it says that someone ended the sender (class 57). Of an outage between two tries, at most five minutes count.

**Cost.** A fault that is not mended within the hour costs a gap. Until then output stands still, and `status` names the error. Each node counts for itself, and from zero after a restart.

**Test.** `UndecodableLogIT.aValueThatIsTooDeepToPrintIsPassedOver`. `LastingErrorsTest` has the hour, which was not run on a real server.

## It took later commits with it

The third try replaced the slot. Such a value now costs [only its transaction](large-changes-have-no-event.md), and the test asks for the later commits and their DDL.
Every tail gives the same entries as long as `max_stack_depth` stays the same.

**Still open.** Errors in the catalog of that time come before the server looks at publications, so an empty one does not help. A stream could begin after that commit, but would lack its DDL, and later rows could then have the wrong names or let an excluded column out.
That is now [a limit](../limits.md).
