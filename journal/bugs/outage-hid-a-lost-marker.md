# An outage hid a lost marker, and a committed record was aborted

**Found by** an outside tester of Kafka faults.

**Seen.** All brokers crashed during a commit. `progress` counted the record while it hung without a marker, and a later takeover aborted it, with no gap.

**Cause.** Kafka's client forgets its topics when it has lost all brokers, and our cache then took a topic that it had once been told of for a missing one. The search for open transactions passed over it. In a takeover, the same could let a lost abort be committed.

**Fix.** The cache calls a topic missing only if an answer said so. The search does not use the cache: it asks several brokers afresh. A successor aborts on the coordinator's word only what is exactly one producer epoch old. Should a counted record be aborted all the same, [the saved offsets show it](output-went-back-in-time.md).

A partition that is denied during the search is [looked at later](denied-topic-hid-a-lost-marker.md).

**Cost.** A few more small requests in each takeover.

**Test.** `MetadataCacheTest`.
