# A table's other lanes wrote to sinks that had been emptied

**Found by** an independent tester (a model).

**Seen.** One lane of a keyless `debezium` table asked for its sinks to be emptied. The others stayed live, so the sinks got rows between the emptying and `resnapshot --fresh --emptied`. The copy doubled those, and `verify` passed.

**Cause.** The command's word holds for every lane, but only the one that asked had stopped.

**Fix.** The coordinator stops the others with the same error. Their changes go to `early` meanwhile.

**Turned down.** Letting a sound lane delete its rows in spite of the word. A sink that counts would go below zero.

**Cost.** Those lanes' rows stand still until the command.

**A second fix.** They stopped about a second after `status` first asked. Now `status` shows the table as `pending` until they have, and `verify` names no remedy either.
We turned down refusing the command until then, as nothing stops the lanes of a table that is excluded.

**Left.** The lane's own report has its error at once. A lane that is finishing a stored copy ends that first.

**Test.** `LaggingLaneTest.noLaneWritesWhileAnotherAsksForTheSinksToBeEmptied`, `StatusTest.nobodyIsToldToEmptyTheSinksWhileALaneWritesToThem`.
