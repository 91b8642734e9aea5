# Packing staged columns by place

## The problem

On 80 machines the network bound a copy: 3.5 GB/s on the wire carried 0.86 GB/s of rows, at about 7 ns of CPU for a byte.
A staged byte crosses it four times: to its leader, to two followers, and to the merger. An `order` row was staged in 74.5 bytes, though its generator puts in only about 53 bytes of chance.
Zstandard has one code for all bytes of a column, and pays a match for each constant stretch, such as the dashes and colons of a time.

## The design

Among a column's cells of one length, each place has a small alphabet. A cell is stored as a number with one digit from each, so a constant place costs nothing.
That needs no knowledge of types, and serves integers, decimals, times, UUIDs and codes alike.

- It is blind to repeats and to order, so a column's first block in a read is compressed both ways, and the smaller wins. 200 UUIDs that repeat stay with Zstandard.
- A block needs no flag. A stream is packed if it is shorter than its cells' lengths add up to, so every earlier block is a valid new one.
- The rows come back byte for byte, so the output does not depend on it.

One warm thread, 20,000 rows of one lane in 26, on a shared machine:

| | plain bytes | staged before | after |
|---|---|---|---|
| `order` | 220 | 74.5 | 58.8 |
| `generated` | 201 | 67.2 | 61.7 |
| `prose` | 230 | 88.4 | 83.5 |
| `ledger` | 65 | 21.7 | 15.7 |
| `scan` | 44 | 12.1 | 10.1 |
| `wide` | 2,028 | 623 | 619 |

**It saves no CPU in the node.** For `order`, staging took 0.77 µs against 0.80, and opening 0.53 against 0.31. For `generated` they were 0.84 against 0.74, and 0.45 against 0.33.
A chunk that is merged where it was read is never opened. So the gain is in brokers and links: 63 bytes on the wire for an `order` row, of about 800.

## What was turned down

| attempt | result |
|---|---|
| Deciding from a sample of 4 KB, with no state | Not built. It would see too few repeats of 200 UUIDs, and triple their bytes. |
| `Arrays.parallelPrefix` for 128 counts | It woke the common pool for each column, and doubled the time. |
| Larger tables for the output's Zstandard (window 2 MB, 131,072 hashes) | `order` grows from 103 to 107 bytes, `generated` stays at 105, `prose` falls from 123 to 117, and it takes 1.6 to 3 times as long. |
| Lazy matching for the output (level 7) | 100, 100 and 119 bytes, for eight times the CPU. |
| A match finder of our own, which knows where records begin | Not built. Level 19 bounds what any could gain: 90, 79 and 89 bytes. A fast one might get half of that, and a fault in it would be a wrong row. |
| One call to Zstandard for a batch of output | Not built. A stream's window wraps, and its matcher is then about 45% slower, which is an eighth of an encoder's time. But 16 encoders would each hold up to 12 MB of plain records. |
| Level 3 and matches from 5 bytes for what stays text | `generated` falls by 1.9 bytes and `prose` by 5.3, for 0.08 and 0.17 µs. `order` gains nothing. Not taken. Even level 19 leaves 54 of `generated`'s 60. |
