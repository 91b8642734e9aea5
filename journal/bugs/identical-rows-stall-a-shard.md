# Millions of identical rows in a `debezium` table stall its shard (open)

**Found by** an outside tester who checked a record of clients against the promises.

**Seen.** While 30 million identical rows were copied, a neighbour lagged 17 s. With different rows it lagged 1.8 s. The output was right.

**Cause.** A chunk is cut only between row hashes, so all copies of a row are in one. That format has no counts, so the merger writes a record for each, at one position, before anything else.

**Not fixed.** No attempt was made. A row would have to be covered in part, which changes the merge and what it stores.

**Test.** `ResourcesIT`, expected to fail.
