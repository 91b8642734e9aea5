# The set-up script can halt a subscription that fills a captured table (open)

**Found by** an outside tester, as a lead. The test below reproduces it.

**Seen.** The captured database subscribes to another. A table has no primary key, and an index as its replica identity. After the script, the subscription fails at the next update.

**Cause.** With `REPLICA IDENTITY FULL` and no primary key, a subscriber needs the whole old row, and the publisher sends only the index's columns.

**Not tried yet.** The script could leave such a table alone, as it does one that a publication clashes with. It cannot see the publisher's identity, so it would also refuse tables that are fine.

**Test.** `OtherPublicationsIT.aSubscriptionThatFillsACapturedTableGoesOn`, expected to fail.
