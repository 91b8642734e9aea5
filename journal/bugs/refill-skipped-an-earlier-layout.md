# A successor's windows lacked the changes from before a new column

A new column with no value gives a table another layout, and its copy goes on in the same generation. For a few hours of 0.8.0's development, a successor refilled windows only with changes of the present layout.
A read that was open across the DDL and the takeover then lacked the earlier changes, which gives wrong rows. The simulator showed it in 1 of about 65,000 seeds, as a replay that emitted two records too few.

The condition was meant for the rows that precede an alteration in its own transaction. Every chunk has seen that transaction, so the refill now leaves it out whole, and asks for no layout.
`LongWindowTest.aSuccessorRefillsTheChangesFromBeforeANewEmptyColumn` has the case.
