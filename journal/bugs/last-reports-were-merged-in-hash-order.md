# The client merged last reports in hash order

**Found by** a developer (a model), on rerunning a tester's script.

**Seen.** A restore undid two kept tables, which then retired in the new epoch. Consumers that were opened later had them `PENDING`, and so got no exact cut.

**Cause.** Each lane had a `pending` last report of the old epoch and a `retired` one of the new, with equal seqs. The first to come out of a hash map won, which depended on the epoch's number.

**Fix.** The newest is merged first. That costs a sort in each round.

**Test.** `NewEpochTest.aLateConsumerGoesByTheLastReportOfTheLatestEpoch`, in the client.
