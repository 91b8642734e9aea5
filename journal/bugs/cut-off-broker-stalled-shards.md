# A broker that was cut off from its peers stalled some shards

**Found by** a trial on separate machines, and shown again by an outside tester.

**Seen.** Two of six lanes lagged for the whole cut of 60 s, and the others for 11 s.

**Cause.** A merger's stock consumer had a connection only to that broker, which went on naming itself as the journal's leader and answering with no records.

**Fix.** A node already asked two brokers every 2 s which ones are alive, for its control topics. The readers of the journal and of `progress` now go by that answer too, and connect anew if their leader is not in it.

**Cost.** None.

**Test.** `CutOffBrokerIT`.
