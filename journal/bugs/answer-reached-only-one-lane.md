# `resnapshot --delete-rows` deleted only a part of a table

**Found by** a review, and shown by an independent tester (a model). `LanesOracle` found the second cause, in 5 of 100,000 seeds.

**Seen.** A kept partition with two lanes was detached while one of its shards was halted. After `new-epoch` and `--delete-rows`, a sink kept 57 of 100 rows, and one lane began its deletes again each second.

**Cause.** Only a lane that had asked heeded the answer, and the other had retired. Its rows then made every retire mark say that the table had some, which the first took for its own.
Secondly, `new-epoch` gave no debt to a lane that took its table for dropped, even if another lane had seen a truncate or had a question. No answer could delete its rows.

**Fix.** The mark says where the question was asked, and every lane that has not gone on with a later table heeds it (`Answers`). A lane that is told to delete goes by its own rows alone.
`new-epoch` reads the reports of all shards, and has a lane ask if any other's shows more than a drop. At first that left out a lane which an earlier loss had retired, as two more seeds showed.

We turned down going by the lanes' generations, as other marks do. DDL moves that of a pending lane and not that of a stopped one, so they would disagree again.
The first sweep after the fix failed 6 seeds, as the simulated operator says to delete whenever a lane reports no relation, and healthy lanes now obey. The oracle was told of that answer.

**Cost.** An optional field in the mark.

**Left.** A shard that is halted while the answer is given misses it, and its rows stay. So do those of a blank lane that missed a `TRUNCATE` which no other's report shows. That one retires with an `error`.

**Test.** `AnswersTest`, `DebtsTest.aLaneAsksIfOneOfAnotherShardDoes`, and `LanesOracle` with the shortcut `EMPTY_ONLY_THE_FIRST_LANE`.
