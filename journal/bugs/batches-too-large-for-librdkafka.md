# A copy wrote batches that librdkafka could not open

**Found by** an outside tester of the core.

**Seen.** 200,000 identical rows with `debezium_schemas` made one Kafka batch that opened to 210 MB. kcat at its defaults could not get past it. Tables with many empty columns did the same in `json`.

**Cause.** A batch was bounded by an estimate of its compressed size, which left out a record's envelope and counted the columns' names at an eighth.
librdkafka opens a batch whole, in a buffer that it triples up to 100 MB, so it is sure to manage only a third of that.

**Fix.** The envelope counts too, and both count half. So do an enum's labels, which a tester of the fix found missing. `arrow` is as it was, since it names the columns once in a record.

**Cost.** Narrow rows go in smaller batches. Batches that are stored already stay as they are, and need a higher `receive.message.max.bytes`.

**Test.** `BatchWeightTest`.

## One large record

**Seen** by an outside tester (a model). The update of a 24 MB row is one record of 48 MB, and kcat never got past it. A record may take 94 MiB, which only Java's client was known to open.

**Cause.** librdkafka guesses only because a streamed Zstandard frame does not state its size. Told the size, it takes up to 100,000,000 bytes, which is 1.4 MB more than the largest record's values.

**Fix.** `BatchBuilder` states the size in every frame, so it holds for each format and each topic. It costs four bytes a batch.
Turned down: a limit of 33 MB, which would split more updates and change which rows have blobs, and so every stored digest of such a table.

**Test.** `ConsumersIT.kcatWithStockSettingsReadsPastTheLargestRecord`.
