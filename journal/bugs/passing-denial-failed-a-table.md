# A right that was missing for a moment failed a table

**Found by** a reading of the journal and the manual.

**Seen.** The table needed `resnapshot`, with a gap and a `truncate`.

**Cause.** The first refusal was taken for a lasting one.

**Fix.** The shard starts over for half a minute before it fails the table.

**Turned down.** Waiting for ever, as one table would then stop the others.

**Cost.** A denial that lasts holds up the shard's other tables for that long, and then still fails its own. So does a refused record, at once.

**Test.** `PassingDenialIT`.

**Still open.** The journal has the refused change, yet it gets no event. `PassingDenialIT.aRecordThatWasTooLargeArrivesOnceTheLimitIsRaised` is expected to fail.

No fix keeps the other promises. Let the refused change be at position P. While the topic refuses it, the shard has four choices:

| the shard | what that breaks |
|---|---|
| Reports nothing from P on | The other tables stop, for good if the limit cannot be raised, and the mark of any command waits behind P. P1 says that they go on. |
| Reports a later position, and writes the record afterwards | A report promises that every lane has emitted all its records up to its `pos`. Consumers cut across tables by that, and a record would arrive below a cut that they have taken. |
| Writes the change to `early` | `early` has the user's `topic.*` settings too, so a record that is too large for one is for both. It would serve a denial, but the refused transaction may have left aborted records, whose `seq`s in `early` would get other contents. |
| Reports a gap, as it does | The change has no event. |

**Tried.** The first choice, which is one line. The marked test then passes, and `TopicLimitsIT.batchesFitTheirTopicAndARefusalFailsOneTable` fails, as no table is failed and the shard never gets past the record. It was undone.
The others were thought through and not built. The second would need a position for each lane in `progress`, which consumers of 0.4.0 would not look at.
