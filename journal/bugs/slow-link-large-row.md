# A large row on a slow link stopped its shard for ever

**Found by** an outside tester of stress, who also suspected the upload.

**Seen.** At 10 Mbit/s, the fetch of a row of 10 MiB was given up after 5 s and begun again without end. An upload that needs over 15 s did the same.

**Cause.** Kafka's client counts a request's time limit from its start, whether or not bytes are moving.

**Fix.** `PatientSelector` extends the limit whenever a byte of the request or its answer moves. A longer fixed limit would only move the edge, and delay the discovery of a dead broker.
Bytes in the socket's send buffer count as moved, so a link that needs over 15 s to drain that buffer still fails.

**Cost.** None measured.

**Test.** `SlowLinkIT`, in each direction.
