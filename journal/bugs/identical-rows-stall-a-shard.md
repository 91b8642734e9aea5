# Millions of identical rows in a `debezium` table stall its shard (open)

**Found by** an outside tester who checked a record of clients against the promises.

**Seen.** While 30 million identical rows were copied, a neighbour lagged 17 s. With different rows it lagged 1.8 s. The output was right.

**Cause.** A chunk is cut only between row hashes, so all copies of a row are in one. That format has no counts, so the merger writes a record for each, at one position, before anything else.

**Not fixed.** No attempt was made. A row would have to be covered in part, which changes the merge and what it stores.

Two ways around that were thought through, and not built. To emit the copies over several commits would hold the lane's later changes back, in a queue that a checkpoint must save.
To park them as one counted record would have the sender encode, and the table show as `failed` meanwhile.

**Test.** `ResourcesIT`, expected to fail.
