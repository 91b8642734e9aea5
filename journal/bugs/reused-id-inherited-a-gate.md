# A new table with the id of a dropped one inherited its gate

**Found by** an independent tester (a model), who moved the server's counter of object ids.

**Seen.** A new table with an excluded column's name went live and emitted it. A harmless one failed, and held every later table back.

**Cause.** A dropped table's gate stays for as long as another table has its name. The newcomer's columns were compared with that gate's by their numbers.

**Fix.** An arrival now says whether its transaction made the table. Any gate from before that transaction is then another table's, and is replaced.

**Turned down.** Taking dropped relations off their name's record, which would end their gates too. `purge` finds its debts by those lists.

**What remains.** A table that is born outside `include` or in a gap, with such an id, still meets the old gate when it arrives.

**Test.** `NewTablesTest.aNewTableWithTheIdOfADroppedOneIsJudgedByItsOwnColumns`.
