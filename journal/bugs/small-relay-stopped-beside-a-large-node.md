# One large change stopped a small relay, though another node had room

**Found by** an independent tester (a model).

**Seen.** A row of 24 MB was updated. The relay had 256 MB and another node 1 GB. After 45 s no table had moved.

**Cause.** The relay refuses a change of over a sixth of its heap, and tried again for ever. Nothing told the coordinator.

**Fix.** That node reports the fitness `OUTGROWN` for a minute. Meanwhile work goes only to nodes with a larger heap, if there are any. Shards move too, as a merger needs as much room as the relay.

| option | why not |
|---|---|
| Spill the change | It must still be one record in a merger. |
| Take only the failing node out | The relay would try each small node in turn, and the change could end a small merger. |

**Cost.** The larger nodes carry all roles for that minute. If the relay is on a large node anyway, nothing keeps the change from a small merger.

**Test.** `MembershipTest.aChangeThatOutgrowsTheRelayMovesTheWorkToALargerNodeIfThereIsOne`.
