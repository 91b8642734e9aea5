# The client took a fresh copy's jump in `seq` for a loss

**Found by** an outside tester of the client, as two bugs.

**Seen.** After `resnapshot --fresh`, lost `early` records were passed over in silence, and `gapPos` told of a gap that had not happened. If the table's old records had expired, the same
truncate threw `MissingRecordsException` at a consumer that had lost nothing.

**Cause.** Every truncate with a jump counted as one after a loss in Kafka, where `early_seq` jumps too. The leave for that stayed in the bookmark until it was used.

**Fix.** A fresh copy has always left out exactly 400,000 seqs, and a loss a million or more. The manual now says so, and the client goes by it. Any other hole before a truncate is a loss of events.
The leave ends with the next report, and `gapPos` covers whatever it excused.

**Cost.** The two numbers are now part of the format.

**Test.** `EventsTest`.
