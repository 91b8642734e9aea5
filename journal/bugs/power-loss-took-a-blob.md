# A power loss could take a blob, and leave the record that refers to it

**Found by** an independent tester (a model), who cut the end off `_blobs` after killing all brokers.

**Seen.** The table stayed live, and only `verify` found that a row lacked its blob.

**Cause.** Relays and readers store blobs, and no commit counts them. With three replicas the topic was not synced.

**Fix.** `_blobs` has `flush.messages=1`, so a piece is on each replica's disk before any record refers to it. A host that forbids the setting gets the topic without it.

**Not taken.** A merger could watch the topic's end as it does that of `early`. It would miss a blob that was lost before it met the row, and other nodes' later pieces fill the hole.
To be sound, the writer must record each blob's place where the source vouches for it, which needs a new format of the catalog or the journal.

**Left.** The fix prevents the loss and does not detect it. The tester's script cuts the file though it is synced, and so still fails. A deleted or restored `_blobs` is found only by `verify`.

**Cost.** One sync for each 512 KiB of a blob. It was not timed.

**Tests.** `ReplicasIT.eachPieceOfABlobIsSyncedThoughItHasThreeReplicas` and `HostedKafkaIT.blobsAreStoredThoughTheirTopicMayNotBeSynced`.
