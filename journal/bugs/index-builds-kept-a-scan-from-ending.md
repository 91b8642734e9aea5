# A series of index builds kept a scan from ever ending

**Found by** a review of [the fix](scan-failed-an-index-build.md) that caused it.

**Seen.** A keyless table that takes 25 s to read was still at its start after 90 s, beside a concurrent index build on another table every two or three seconds.

**Cause.** Each build had the watchdog end all of the scan's readers, and a shared snapshot ends with its last reader.

**Fix.** A build waits only for the transactions that it found at one moment. So a reader that is waited for lends its snapshot to the spare connection, begins a new transaction, and takes the snapshot back. The spare holds the table's lock meanwhile.
The same run now ends in 35 s, with 12 builds, and `verify` finds it exact.

To notice the wait in time, the reader reads a megabyte at a time, and a thread looks between two statements. The server and the node then take turns, so a node does this only for a table of which it has lost a shared snapshot.

| option | why not |
|---|---|
| Let the second scan keep builds waiting | A build with a `lock_timeout` would fail again. |
| Keep the snapshot on an idle connection, and let the readers be ended | There is no place for it, and a piece can take longer than the time between two builds. |

**Cost.** The first build still costs the scan, perhaps once for each node. Later scans of that table are slower, by how much was not measured, and each of their readers asks for the locks 13 times a second.

**What is left.** A scan still starts over at each `REINDEX TABLE CONCURRENTLY` of its own table, whose new TOAST index could lack values that it sees. So does one that cannot be cut by `ctid`, and any single read of a range that outlasts the time between two builds.

**Test.** `GivingWayIT.theScanThatFollowsLetsLaterBuildsPassAndKeepsItsRows` passes, and `theScanThatFollowsKeepsItsRowsThroughARebuildOfItsOwnTable` is expected to fail.

An independent tester (a model) found that a renewal for another table's build also let such a rebuild pass, while that waited for someone else. The read then failed with "missing chunk", and the scan started over.
No snapshot is renewed now while that rebuild waits for anybody. Without that, `GivingWayIT.anotherBuildLetsNoSuchRebuildPass` fails, as the scan outlives the other build.
