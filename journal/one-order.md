# A table keeps one order

## The problem, and how we knew

A table with several lanes was ordered across them only by `pos`. Inside one transaction a consumer could get the insert of a key change before its delete,
which breaks a mirror that has a second unique column. That was the price of an option. Large tables now get lanes by default, so it would break a promise.

## The design

The relay numbers a transaction's entries over all shards, and the journal holds those numbers, as mergers drop repeats by them.
A record's header `number` is twice that of its entry, plus one for an insert. So the halves of an update need no rule of their own.
A chunk's rows and a truncate have their entry's number in every lane. Tables of one lane have no such header.

| option | why not |
|---|---|
| A count for each table, with no holes | Every shard would have to see every change of the table. |
| The entry's number, and "deletes first" on a tie | A consumer would have to open values to merge. |
| A member of the value, and a column in `arrow` | Three codecs and their decoders get two forms, and a loader's Arrow schema changes at an upgrade. `epoch` and `lane` are headers too. |
| An `arrow` record for each number | A record has a few kilobytes of schema. `number_steps` takes two or three bytes a row. |

**The upgrade.** 0.5.0 may have sent any record of its journal, and a resend must keep its bytes. So `upgrade` writes the journal's highest position
into each checkpoint, and numbers begin above it. A flag in the start mark would have left old tables unordered until their next copy.

**The client.** My first guess was to add the number to the comparison of the partitions' heads. That is wrong wherever lanes share a partition:
a merger holds back each lane's latest record until it knows `last`, so a record can lie any distance behind another table's later ones. The merger cannot
avoid that without holding whole transactions. `Braid` therefore merges one table's lanes at one position by each lane's own next record.
If that is beyond the buffer, `Scout` finds it, as it did for `early`. It also keeps each lane's last record of the transaction, or each table would search all of it again.
An `arrow` record that is delivered in parts is decoded row by row, as every lane can have one open.

**`tail`** has a queue for each lane. With `--follow` it prints only up to the lowest report of the table's shards.

## How it is checked

The checker's `TableOrder`, and so every trial in `acceptance`, sorts each position's events by number and finds them in the source's own sequence.
The simulator's `OrderOracle` does the same for every record that is sent, and a resend must have the same number. `OrderTest` and `TableOrderIT` cover the client and `tail`.

0.5.0 was killed under writes, with two lanes a table in a shared `arrow` topic, and then upgraded and grown. In two runs 145 records were sent again, none with other headers,
and every record without a number lay below every one with one. I did not tell the resends of the upgrade from those of the later restarts.

The client's thread took 12.7, 12.7 and 13.1 s of CPU for 1.2 million `json` changes in 66 lanes, against 12.9, 12.7 and 13.2 s before this change, in turns on a busy machine with a heap of 256 MB.
A shared `arrow` topic took 6.2 against 6.2 s, and 4.7 against 4.4 s. Hundreds of lanes, and a transaction larger than the buffer, have not been timed.
