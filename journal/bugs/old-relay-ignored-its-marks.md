# A relay that had run for 2³¹ transactions ignored all marks and DDL

**Found by** an independent tester (a model), who moved a running server's counter forward. It showed in 4 of 4 runs.

**Seen.** After 2³¹ transactions, one row came that PostgreSQL could not send. The relay then took every signed message for a forgery and went on confirming the log. A rewritten table stayed `live`, and wrong rows were `exact`.

**Cause.** The log has only the low 32 bits of a transaction's id, and a signature covers all 64. A decoder widens each id by the one before. Its first came from a question that the tail had asked once, when it opened, and every later stream of that tail began from the same answer.

**Fix.** Each `LogStream` asks on its own connection before it starts, and the tail keeps no id. The slot holds the server's catalog horizon back, so the server cannot be 2³¹ ids beyond anything that is still to be sent.
The only other caller of `widen`, `MessageCopies`, already asked each time.

| turned down | why |
|---|---|
| Hand the last decoder's id to the next | A stream that only skims, or that ends before its first commit, would have to hand one on too. |
| Restart a relay whose heartbeats fail their signature | Any role can log such messages, and could then restart the relay at will. |

**Cost.** One more query for each stream. It was not timed.

**Test.** `WraparoundIT.aTailThatHasRunForBillionsOfTransactionsWidensIdsRightlyInItsNextStream`. The bundled server cannot move its counter while it runs, so a proxy makes the first answer look old.
