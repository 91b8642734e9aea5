# Long indexed values crashed every node in turn

**Found by** an outside tester who checked a record of writers and consumers.

**Seen.** With values of 150 KB in the chunk column, each node that took the survey exited with "a mark is over 16777216 bytes", and the table never left `copying`.

**Cause.** The survey put up to 256 whole values into one mark.

**Fix.** If they pass a million characters, the survey gives no regions, and the table is scanned. A chunk's own two bounds are limited by what an index entry can hold.

**Cost.** Such a table is read in one scan.

**Test.** `LongBoundsTest`.
