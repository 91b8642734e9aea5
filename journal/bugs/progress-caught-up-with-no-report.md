# A command saw no report of a running shard

**Found by** an independent tester (a model), once in about 150 restarts of a broker.

**Seen.** `status --json` showed one shard's live tables as `pending`, at position 0 and with no error. `progress` had them live before and after. Thirty more restarts did not repeat it.

**Cause.** It is inferred from the code. The reader took the partitions' ends, and found their starts only later. A shard keeps about four seconds of reports, and a broker's restart can hold the reader up for longer.
The start then lay beyond that end, so the reader counted as caught up with nothing read. A trim that overtook it before its first fetch did the same.

**Fix.** `CatchUp` takes an end after the start, and again whenever the reader is overtaken.

**Cost.** None.

**Test.** `CatchUpTest`, on a faked log. Two of its cases fail with the former order. No real run has shown this cause.
