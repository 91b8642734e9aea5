# When Kafka says no

## The problem

With a topic's limit at Kafka's stock 1 MB, rows of 40 bytes stalled a shard for good, as batches follow
the node's heap and reach 8 MB. Any other refusal by one topic did the same, and `status` went on
showing the shard's last report. A host that forbids one of Tidemark's topic settings kept it from
starting at all.

## Fitting batches

| option | why not, or why |
|---|---|
| Read each topic's limit, and cut drafts by it | A draft's size is a guess made before encoding and compression, and the limit can change afterwards. It also needs the admin client at each takeover. |
| **Cut the sealed batch when it is refused** | Chosen. Records keep their sequence numbers, so nothing around `Appends` changes, and it serves every topic. A link remembers the smallest size that was refused, so few sends are wasted. A batch that is cut is compressed twice. |

The first version copied records with their old offsets into the parts, and Kafka called those invalid.
Only the test with a real broker showed it.

## Failing one table

The shard cannot get past the refused record, so a mark in the log would come too late. Dropping the
lane's records until a mark arrives would let `progress` claim records that the topic lacks. So the
next run of the shard fails the lane after its replay, and saves that at once, as it does for lost
staging. Some of the lane's records may have been sent in the aborted transaction, and their `seq`
must not be used for others. The time of the refusal is saved, and the next `resnapshot` jumps by it.

The price is a whole new copy after a mistake in one topic's ACL that lasts [half a minute](bugs/passing-denial-failed-a-table.md). A denial that also covers
the internal topics fails no table, and the shard waits.

## A fresh copy without a truncate

`debezium` has no truncate, and rows that have expired from the topic cannot be deleted one by one. A
consumer that ignores the new beginning may keep rows that are gone. So every later record has the
header `fresh_seq`, and none claims `exact` again. Sending Debezium's `t` operation was turned down,
as the format promises never to have one and a sink may empty its table on it.

## Hosted limits

A table of each vendor's rules would go out of date, and nothing says which vendor answers. Requests
with `validateOnly` cost one round trip for each kind of topic where everything is allowed. The
journal and staging hold one record for a change or a chunk. Splitting those over several records would
only move the refusal to the table's own topic, so they are bounded instead.
