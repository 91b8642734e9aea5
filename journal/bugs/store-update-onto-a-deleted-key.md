# The store logged a row that a rival had deleted

**Fixed.** It concerns only the bundled store, and the code was as old as the store.

**Seen.** `TokenTest` failed once in a full run: an index had a row that its keyed table lacked.

**Cause,** from reading; the race itself was not made to happen again. An update that adds 1 to the key finds rows 1 and 2 without a lock, and a rival then deletes row 2.
Row 1 moves to key 2. Removing the old row 2 now takes the transaction's own new row, and only stored rows were compared with the image that was found.
So the log had the wrong old image, and the index kept the entry of the right one.

**Fix.** `OwnRows.remove` compares its own rows too, and the transaction starts again. `OwnRowsTest` fails without that.
