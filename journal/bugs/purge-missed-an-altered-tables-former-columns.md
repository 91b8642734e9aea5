# `purge` said that nothing was left, and left every excluded value

**Found by** an independent tester (a model), in 8 of 8 runs.

**Seen.** `pan` was excluded, and a migration replaced it: add a column, fill it, drop `pan`, rename the new one. `purge --yes` exited 0 and left all values in the table's topic. It also counted the purge as done, so a later one did not remove them either.
The same followed a drop during the nodes' restart, and the swap of a keyed `debezium` table.

**Cause.** `purge` took a lane's records from `first_seq` on for clean, as an exclusion used to bring a fresh copy. Since migrations are followed, a lane can lose a column and keep its `first_seq`.

**Fix.** `purge` goes by every shape that `schemas` gives for the present copy. One from before the exclusion is clean only if the lane still has each of its columns, by relation and id. Otherwise `purge` deletes nothing, and names `resnapshot --fresh`.
A purge also counts as owed while the topic has records with a column whose id the gate withholds. That finds what 0.8.0 left behind, except after a swap.
The first version of that took the events up to the present too, as another independent tester (a model) showed. They now go only up to where `schemas` shows the column gone (`PurgeSparesIT.laterEventsStayWhenAPurgeThatCountedAsDoneIsMadeUpFor`).

| turned down | why |
|---|---|
| Refuse if any record of the present copy lies before the exclusion | That also refuses a name whose table was swapped and copied again in between, which holds nothing. |
| Only keep lanes from being altered across an exclusion | In the swap, the lane is altered before the column is excluded. It would still spare the operator a command in the other two cases, and has not been done: a shape would have to carry the ids of its omitted columns. |

**Cost.** `purge` can ask for a fresh copy of a table that has only lost a harmless column, if a column is then excluded from a former table of its name.

**Test.** `PurgeAfterMigrationsIT.theValuesAreFoundInTheFormerShapesOfAnAlteredTable`. Its second table drops a harmless column after its exclusion, and must not be named.
