# The largest changes have no event (open)

**Found by** a review of the manual against the guarantees. Each case was then reproduced.

| case | what happens | why it stays |
|---|---|---|
| A change over a tenth of the relay's heap | A gap and a repair for its table | The change is held several times over, in the relay and again in the merger. Without the limit it would end each node in turn. A heap of 1 GB takes any change of two rows within the row limit. |
| A row over 32 MiB of text | Its table fails. | An image is one array, and one record in the journal, in staging and in the output. |
| A change that PostgreSQL cannot send | A gap and a repair for every table | The server gives up the whole transaction at that row, and does not name the table. Any table may have a change after it. Publications are read as they were then, so the table cannot be left out afterwards. |

**Left to try.** The first two need rows in pieces, in three formats, and a row must still fit one record of output. That was not attempted. In the third, the gap could
end just after that transaction, where now it reaches to the present. That would save events when the relay is far behind. But a backlog with thousands of such
transactions would cost as many gaps, and every table would still be repaired, so it was not built.

**Test.** `LargeRowsIT` and `LargeWritesIT`, expected to fail.
