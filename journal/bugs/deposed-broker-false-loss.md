# A paused broker made the client report a loss

**Found by** an outside tester of the client.

**Seen.** After one of three brokers woke from a pause, consumers threw `MissingRecordsException` for records that were all there.

**Cause.** The admin client asked the leader that it knew, which gave its old end before it learned that it was deposed.

**Fix.** A partition that seems to end short of its reports holds up the round. Four new admin clients then ask, a second apart, and the highest end counts.

**First try.** The round's routine check for a shortened topic lowered the confirmed end again. It now puts the ends in doubt.

**Cost.** A true loss at a partition's end is reported three seconds later. A broker that stays deposed without knowing it, and answers all four lookups, would still mislead the client.

**Test.** `SeemingLossTest`.
