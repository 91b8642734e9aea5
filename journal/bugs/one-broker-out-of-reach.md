# One node that could not reach one broker stopped all output

**Found by** an outside tester who checked a record of clients against the promises.

**Seen.** The relay's node lost its way to one of three brokers. It kept its roles for the whole cut, while two healthy nodes stood by, and `status` had no error.

**Cause.** Its beats went through another broker, and a role that fails on Kafka only starts over in place.

**Fix.** `BrokerReach` asks every broker a small question each second. A node that has had no answer for 10 s from one that the others list reports itself as `ISOLATED`, and loses every role, the coordinator's too, unless all nodes are.
A rule on a role's progress was turned down: a huge transaction or a slow link looks the same, and would be moved from node to node without ever ending.

**Cost.** One request a second from each node to each broker. If Kafka takes over 10 s to give up a dead broker, roles may move once more than they need to.

**Test.** `CutOffBrokerIT` and `MembershipTest`.
