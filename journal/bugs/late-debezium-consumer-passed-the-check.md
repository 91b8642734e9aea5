# The manual's check for late consumers passed a wrong `debezium` table

**Found by** an outside tester of clients and connectors. A keyless table lost a column, its first copy expired, and a new consumer got deletes of rows that it never had: a sum of 0 for 5,050.

**Cause.** The manual let a consumer begin anywhere at or below `first_seq`. The records below it add up to nothing only as a whole, and `debezium` has no `truncate` to void a part of them.

**Fix.** The recipe says to skip them. The topics and reports were right, so no code changed.

**Cost.** None.

**Test.** None in the build, as the fault was in the text. The tester's consumer gets 5,050 by the new recipe.
