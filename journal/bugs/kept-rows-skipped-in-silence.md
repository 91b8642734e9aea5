# A consumer with a bookmark passed over a kept table's rows

**Found by** an outside tester of the clients. [An earlier fix](former-tables-blocked-consumers.md) caused it.

**Seen.** A table was empty when the mirror stopped. It was then filled and dropped under `on_drop = "keep"`, and half of its records expired. The mirror went on with none of its rows, and said nothing.

**Cause.** Any consumer that had none of the table's rows counted as new. The cut's `error` was also forgotten at a restart, and the mirror never read it.

**Fix.** Only a lane that was retired in a consumer's first round may be left out. The bookmark keeps that, and whether it was, in spare bits of a byte that 0.4.0 reads as before. The mirror prints the error.

**Cost.** A consumer that was down for all of such a table's life throws, as in 0.4.0.

**Test.** `SeemingLossTest`.
