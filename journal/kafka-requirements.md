# What Tidemark asks of Kafka and of its consumers

Seven faults that a first user met, or that a reading of other servers' sources showed. Each was fixed for its kind.

| fault | how we knew | fix | turned down |
|---|---|---|---|
| `check` passed a broker without `DeleteRecords`, `DescribeProducers` or `DescribeTransactions`. The journal then grew for good, or no shard opened after the first restart. | A mock that hid one request, and a real Kafka 2.8.2 | `RequiredRequests` lists every request with its range of versions. `check` fails, and a node exits before it makes a topic or a slot. On 2.8.2 both now name `DescribeTransactions`, and leave no topic and no slot. | Handling `UnsupportedVersionException` at each call: some are first made weeks later. |
| 200 tables of 48 partitions all failed. | The controller takes 10,000 records at a time, and requests were cut by topics. | Requests are cut by records. The same 200 tables were live in 41 s on one broker (one run). | Halving a request after a refusal: the error is a `PolicyViolationException`, like a real policy's. |
| A partition that was made during a broker's clean shutdown was `failed` for seconds. | Kafka leaves a broker out of new topics while it shuts down, and counts it again once it is down. | `TopicMaker` tries again for up to two minutes, shared by all topics. The table stays `pending`, with its changes in `early`. | Naming the replicas ourselves, which hosted services refuse. Waiting for each batch by itself, which would hold up every repair for as long as a broker is gone for good. |
| A hidden `min.insync.replicas` counted as 1, so `check` failed with no remedy. | Redpanda's source | A hidden setting is no flaw. | |
| A JDBC sink stopped at a new `NOT NULL DEFAULT` column. | A trial with Debezium's sink | Only the key's columns are required in a schema. This also deleted the second set of schemas for rows that predate a column. | Sending the default, as Debezium does. Django drops the default in the same migration, so there is none to send, and a sink that made a column `NOT NULL` also stops once it is dropped. |
| KafkaJS could not read Zstandard. | A trial | The guide says what to set. | `gzip` by default, which would cost every other user the copy's speed. |
| `tail -n 1` printed up to 16 records. | It found the last record, and then read to whatever the end had become. | It reads up to the end that it counted from. | |
