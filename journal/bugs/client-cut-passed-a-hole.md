# The client announced a cut that lacked deleted records

**Found by** an outside tester of the clients, once, with records deleted seconds after they were written.

**Seen.** An `events()` consumer got a cut that lacked events and had no gap, and threw `MissingRecordsException` only afterwards.
Unit tests showed the same for `early`, and a cut past the hole for a consumer of rows.

**Cause.** A lane's report that lies beyond the cut does not say which records are due, so `Cursor.finish` asked for none.
The lane's next record was looked at only for `exact`, and for events not at all.

**Fix.** A round ends without a cut unless each lane that is still owed records goes on without a hole. Throwing there could be a false loss,
as the hole may be a jump, so the round that reaches its end decides. A lane whose next record lies beyond the buffer holds up a cut only
if a trim or a bookmark has passed over offsets that could have held one of its records.

**Test.** `HoleAtCutTest`. `SubscriptionTest.aTopicThatWasMadeAgainGivesNoExactCut` waited for the incomplete cut, so `aTopicThatWasMadeAgainGivesNoCut`
replaces it, and asks for no cut and then the exception. The tester's run on real processes was not repeated.

**Cost.** Cuts pause until the slowest shard reaches the jump after a loss, or such a record beyond the buffer. Changes still come.
