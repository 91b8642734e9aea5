# A copy wrote batches that librdkafka could not open

**Found by** an outside tester of the core.

**Seen.** 200,000 identical rows with `debezium_schemas` made one Kafka batch that opened to 210 MB. kcat at its defaults could not get past it. Tables with many empty columns did the same in `json`.

**Cause.** A batch was bounded by an estimate of its compressed size, which left out a record's envelope and counted the columns' names at an eighth.
librdkafka opens a batch whole, in a buffer that it triples up to 100 MB, so it is sure to manage only a third of that.

**Fix.** The envelope counts too, and both count half. So do an enum's labels, which a tester of the fix found missing. `arrow` is as it was, since it names the columns once in a record.

**Cost.** Narrow rows go in smaller batches. Batches that are stored already stay as they are, and need a higher `receive.message.max.bytes`.

**Test.** `BatchWeightTest`.
