# A shard had two owners where brokers forget ids early

**Found by** an independent tester (a model).

**Seen.** With a compacted table and `transactional.id.expiration.ms` at 15 s, a merger woke from a freeze and committed beside its successor. Consumers got a `seq` twice.

**Cause.** After two aborts the owner wrote under the third pair of ids. Kafka had forgotten the idle ones before it, so the successor took the first pair for the last.

**Fix.** The checkpoints' partition knows the producer ids of the last day's owners. If one of those has not been fenced where the sequence seems to end, the successor asks the brokers for its id, and goes on up to that.

**Tried.** A refusal by `check` needs a right that is optional, and the setting can change later. A first version fenced such a writer after the claim if its producer epoch was still the latest, and started over. An owner that has just renewed its ids would have passed for fenced.

**Cost.** None at an ordinary takeover. One request to each broker if the shard has left a pair in the last day.

**Still open, by reasoning.** No broker lists an id in the instant in which its coordinator changes.

**Test.** `FreshIdsIT.anOwnerWhoseIdLiesBeyondForgottenOnesIsFencedBeforeItsSuccessorGoesOn`.
