# A dropped `debezium` table kept its rows when its topic lost the deletes

**Found by** an outside tester of the fixes.

**Seen.** A table was dropped and forgotten, and then its partition lost its last records. The rows stayed downstream for good, and nothing said so.

**Cause.** [The lane came back](holes-in-early-and-dropped-topics.md) for a `truncate`, which `debezium` does not have. It was retired, so no repair followed, and its empty digest made its tombstone say that no rows were left.

**Fix.** Such a lane turns `pending` and begins what `resnapshot --fresh` would: it deletes each key that its topic still shows, under a new `fresh_seq`. The coordinator places the table again, so that it is retired and forgotten in the usual way, now with a gap from 0.
Reports have `fresh_seq`, and a tombstone counts it as rows that may be left. So a later table of that name has the header, and claims no `exact`.

**Turned down.** Letting the lane retire by itself. A gap or a failure during its deletes would need the coordinator after all.

**Not possible.** A table with no key gets only the gap and `fresh_seq`. A consumer may have had the lost deletes, and nothing would let it tell them from new ones.

**Cost.** Each such lane reads its partition once. The namesake of any `debezium` table that had a fresh copy now has `fresh_seq`, as it already had if the table was not forgotten in between.

**Since 0.6.0** such a lane comes back as `failed`, and waits for `resnapshot --fresh` ([lost-history.md](../lost-history.md)). At first it came back with no capture, so that command retired it with no deletes and no `truncate`. It now takes the capture of its last report, unless its rows were kept.

**Test.** `LostDeletesIT`, `HolesTest`.
