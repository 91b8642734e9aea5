# `new-epoch` could send a table back to a topic that it had abandoned

**Found by** its author (a model), on reading the change again.

**Seen.** In a unit test only. With the config set back, a new epoch after a restore of Kafka recorded a move to a topic that still had the old rows.

**Cause.** `ForgottenMoves` repeated the coordinator's choice of a destination, without its last step.

**Fix.** Both call `MovePlanner.destination`.

**Cost.** None.

**Test.** `MovePlannerTest.aNewEpochSendsNoneOfThemBackToATopicThatItHasAbandoned`
