# Emitting millions of identical rows in parts

## The problem

`debezium` has no counts, and a chunk is cut only between row hashes. So all copies of a row were emitted at one position, before anything else.
While 30 million were copied, another table of the shard lagged 17 s. A first copy by page spreads them out, but a repair, the emptying of a table and a source with no pages did not.

## Options

| design | verdict |
|---|---|
| Emit one chunk over several commits | The lane's later changes would wait in a queue that checkpoints must save. |
| Park the row as one counted record | The sender would encode, and the table show as `failed` meanwhile. |
| Cover a row in part, by a third axis of "which copy" | A delete does not say which copy it takes. |
| **Parts: high marks that cover nothing** | Chosen. |

A reader that has staged a chunk with such a row first offers the same chunk several times as a **part**, with a number of copies. It paces those like the chunks of a tie.
At a part the merger reconciles the chunk as usual, subtracts what it has emitted of each row, and emits that number of copies of each row of which more are due. The ordinary mark follows, and emits the rest.

## Invariants

1. The row stays uncovered until the ordinary mark. So its windows go on, and any later read of it, by any reader, gives its whole count.
2. `PartlyEmittedRows` holds what consumers have of it beyond what they had when the generation began. It is in the checkpoint, and every chunk that has the row subtracts it. So parts may be repeated or lost.
3. In a first copy, a delete of such a row takes back an emitted copy: it goes to the table's topic and not to `early`, and to the window as well. So the output never has more copies than the source.
4. A first copy by page ignores parts, as a delete there could not tell whether its copy was emitted.

## What it costs

A row's count used to be zero or the source's, and can now lie between. So a part is large: eight chunks, which is about 430,000 rows of 45 bytes. 200,000 such rows still come at once.

The stall itself was not timed again. `ResourcesIT` shows that the records now come at many positions.

## In the checker

At first it allowed a count in between after any 100 records of one row at one position. That was wider than P1: it took any format and any size, and in a repair a part could pass the source's count unseen.
`Parts` now demands what P1 says. The format is `debezium`, the records that were due fill over eight chunks by their real sizes, and each part moves the count toward the source's without passing it.
The deletes that stand for a truncate may move it toward zero. `PartsTest` plants eight faults, and the old rule accepted four of them. It also rejected a right repair that deletes in parts.

Writing that rule down showed that the product broke P1 in two ways. Neither left a wrong row once the table was live.

| fault | fix | test |
|---|---|---|
| The size of a part came from the chunk's heaviest row, and applied to all its rows. Beside 1,000 copies of a row of 300 KB, 200 copies of a short row came in parts too. | A part names that row's hash. | `MergerTest.aPartEmitsCopiesOfOnlyTheRowThatItNames` |
| A part was eight of the reader's chunks, which shrink with a small heap or a low cap on messages. So it could be 2 MiB where P1 says 32. | It goes by `copy.chunk_mb`. | `LimitsTest` |

## In the simulator

Its rows have too few copies for a reader to ask for parts. So in some `debezium` runs the source puts a part of one or two copies before most high marks of keyless tables, for as long as the faults last.

At first it went on while the run healed, and about one run in 150 then took over the 120 s that are allowed (seed 2980: 153 s, and 78 s with no parts).
Our first guess was that chunks waited for an inherited window, which was wrong. The simulated window store refuses 2% of blocks for ever, and with its smallest step a block holds one change.
So a long window is never archived, and each checkpoint tries again for a second. Every chunk and every part forces a checkpoint, and the planner rests for up to 16 s behind such waits.
