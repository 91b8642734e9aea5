# Two placements of a table truncated out of order

**Found by** the simulator (family seed 11471 of 2e519acf).

**Seen.** A partition was dropped in mid-move, during a halt. One transaction then retired both its placements, the former first. Its `truncate` reached the topic second, with the lower `seq`.

**Cause.** A lane holds its last record back until the commit, and lanes let go in the order in which they were touched. A revive mark had touched the later placement first.

**Fix.** A lane that retires for a move lets go of its record at once, as it has no more in that transaction.

**Cost.** None.

**Test.** `PassingMovesTest.theFormerTruncatesFirstIfOneTransactionRetiresBoth`.
