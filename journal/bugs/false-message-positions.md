# A false position made true messages pass for forgeries

**Found by** reading other projects' reports on Aurora, where `pg_logical_emit_message` returns a position that the slot does not show. A receipt was that position. With the function wrapped on a stock server, no table went live, and later DDL cost a gap.

| option | why not, or why |
|---|---|
| Refuse the server | It is reported to happen in only some calls, so a test in `check` can pass. |
| A receipt for the range between two insert positions | Another session's forgery can fall in it. |
| Always a digest of the content | The relay finds a receipt that is not yet visible by probing the index, for which it must know the key. |
| **A digest only where the position is impossible** | Other servers keep exact receipts. |

`emit` reads the insert position before and after. If the result lies outside, the receipt is 63 bits of a hash of the transaction, the content and the later position, which is stored beside it.
That bound lets the receipt be trimmed, and stops a later copy of the message. An earlier copy uses the receipt up, which the relay takes for a forgery. As the bound is hashed too, one guess aims at one receipt.
A mark's position is then the insert position before it.

**Still assumed.** `pg_current_wal_insert_lsn` agrees with the slot. A false position that lies between the two readings costs an announced gap. No real Aurora was run.

**Test.** `FalsePositionsIT`.
