# `purge` could not cut a shared topic, and took left rows from others

**Found by** reviews of 0.6.0 and 0.7.0, which listed both.

**Seen.** In a shared topic, `purge` refused if another table's rows lay before an excluded value, so the value stayed until the pipeline was destroyed.
In a table's own topic it deleted the rows that a dropped namesake had left, and exited 0.

**Cause.** It cut at each purged table's `first_seq`, and only asked whether anything else lay before that.

**Fix.** `CutReview` goes through every table with a record below a cut. Present rows need a fresh copy, which it names. Left rows need `--discard`, which also takes the records of ended tables that are in doubt.

The cut is now after the last record that may be exposed: the lane's first row after the exclusion ends them. Only the deletes of its old rows can come between.

| turned down | why |
|---|---|
| Keep cutting at `first_seq` | A fresh copy moves that. Two purged tables then put each other in the way for ever. |
| Find the cut in `schemas`, by column names | A column can take an excluded one's name, and a debt's deletes are written in the new shape. |
| Have `purge` start the fresh copies | Their consumers see every row again, so the operator must choose the moment. |

**Cost.** One read of the partition up to the cut. A keyless `debezium` table in the way must change its format first, as the deletes of a fresh copy would outlast their rows.
If a purge is repeated before it has once exited 0, it can take those deletes of a fresh copy for exposed ones, and ask for one more round.

**Test.** `PurgeOfSharedTopicsIT`.
