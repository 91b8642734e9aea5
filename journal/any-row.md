# Rows of any size

## The problem, and how we knew

A row over 32 MiB of text failed its table (issue 46), and a change over a tenth of the relay's heap became a gap (47). An image is one array, and one record in the journal, in staging and in the output.
Each had a marked test. PostgreSQL sends rows of up to 1 GB, and a stock broker takes requests of 100 MB.

## Over 32 MiB: references and blobs

| option | why not |
|---|---|
| Images in pieces through the journal, staging and the merge | Three new formats, and the output record would still be too large for Kafka. |
| Pieces in the table's own topic | Every stock consumer would meet records that are no rows. |
| A limit in the config, carried by the capture | The relay decodes before it knows a capture, and a change of the limit would change the images of rows that are out. |
| **A constant rule, with a reference as the cell's text (chosen)** | Consumers must fetch the value. No codec, hash, digest or merger changed. |

The reference begins with a zero byte, which no text of PostgreSQL has. So it needs no flag in any format, and a PostgreSQL sink that gets one in a text column fails loudly.
`LargeRow` is the one function for the log and for `COPY`. It works on disk, in pieces of 512 KiB. The checker has its own copy of the rule.

The first limit is 1 MiB because no B-tree entry can hold more (2,704 bytes, at LZ4's best of 255 to 1), so a key or a chunk column is never replaced. The second, 8 KiB, applies only to a row with dozens of values near 1 MiB, and lets 1,600 columns of control characters fit.
An indexed value in such a row would be ordered by its reference. So a copy that has to place one stops, keeps the change as an early event, and asks for another `chunk_column`. Replacing the largest values first would only have made that rarer.

Pieces are events of the transaction's buffer, and are stored at its commit. My first plan stored them while decoding, which would have leaked a column whose grant the same transaction takes away.

The topic is `_blobs`, as `blobs` could already be the topic of a table under `topic = "{name}.{table}"`.

`purge` deletes all the blobs of a purged table, and has the operator run `resnapshot`. Going by the column's name or by the layout fails for a column that was renamed, with a new one under its old name.

Each update of such a row stores its blobs again, for the old row and the new. A cache of what is stored would be wrong after retention or a purge.

## Under 32 MiB on a small heap

Such a row must stay one record, so the heap must hold it. With the limit taken out, one update in `json` gave:

| heap | row | |
|---|---|---|
| 256 MB | 20 MiB, 26 MiB | exact |
| 256 MB | 32 MiB | out of memory |
| 384 MB | 32 MiB | exact |

The limit is now a sixth of the heap. Eight shards at once pass in all three formats with 20 MiB rows at 256 MB, and with 32 MiB rows at 512 MB, once each. `up` gives at least 512 MB.
Beyond the limit the relay stops and names the heap that it needs, where it made a gap. That holds up all tables until an operator acts, and loses nothing.

| option | why not |
|---|---|
| Refuse to start under 400 MB | Most pipelines have no such row, and the trials of 1,000 nodes use less. |
| Blobs for whatever this heap cannot hold | Images would differ from node to node. |

## Rows that grow as JSON

A control character takes six bytes, so a row or an update of over 94 MiB as JSON still failed its table.

| option | why not |
|---|---|
| Count on compression, and park what is refused | One update could take 384 MiB in the encoder and in every consumer. |
| Blobs from 47 MiB, so that any update fits | 0.5.0 has emitted rows between 47 and 94 MiB, whose deletes would then have other images. |
| **Blobs from 94 MiB, and a larger update in two halves (chosen)** | No release has emitted either, so no record changes. |

## What remains

`debezium` spells arrays out, which the rule for rows cannot know. Such a record goes out compressed, or is parked. One of over 200 MiB [was tried](bugs/row-grows-as-it-is-encoded.md).
The simulator has no rows of this size.

## Details, as built

### Staged chunks

An image has at most 32 MiB. In a larger row, `LargeRow` replaces the large values by references, alike for the log and for a read, and their text goes to the topic `_blobs`.
