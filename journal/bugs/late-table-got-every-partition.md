# A table that the relay placed got 32 partitions, and from the coordinator 2

`SizingIT` failed now and then with `late 32`. It was no flaw of the test.

The relay has no list of tables, so it guesses the database's size from the shards. When thousands of topics began to earn 16 shards, that guess was moved from "over 8 shards" to "over 16".
A database of 64 to 128 GB then counted as empty, and any table that arrived with rows as the whole of it. The coordinator usually came first, which hid it.

The guess now asks what a small database with as many tables would have. `SizingTest` compares both placers with no race.
