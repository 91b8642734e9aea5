# The set-up script could halt a subscription that fills a captured table

**Found by** an outside tester, as a lead.

**Seen.** The captured database subscribed to another. A table had no primary key, and an index as its replica identity. After the script, the subscription failed at the next update.
The same held for a table whose primary key had other columns than that index.

**Cause.** With `REPLICA IDENTITY FULL`, a subscriber needs the primary key or else the whole old row, and the publisher sends only the index's columns.

**Fix.** The script and the trigger for new partitions leave such a table alone. `check` and `status` say why, and what to do.

**Cost.** The publisher's identity cannot be seen, so a table whose publisher sends whole rows is left alone too, until someone sets `REPLICA IDENTITY FULL` on it.

**Test.** `OtherPublicationsIT.aSubscriptionThatFillsACapturedTableGoesOn`.
