# A slow failover of a broker took a sound node's roles

**Found by** a developer's rig of five brokers.

**Seen.** Kafka needed 13 s to give up a broker that was cut off. At that moment a node lost all its roles and got others back, and its shards were 4 s later than the rest.

**Cause.** After 10 s every node called itself isolated from that broker. They began and stopped a moment apart, and the first or last was then the only one worse off.

**Fix.** The coordinator counts a node as isolated only once it has been worse off than another for 1.2 s. Until then its last other fitness stands, so cramped nodes no longer get roles when all are isolated.
A longer limit than 10 s was turned down, as a broker's session can be set to any length.

**Cost.** A node that alone cannot reach a broker keeps its roles 1.2 s longer.

**Test.** `MembershipTest.noRoleMovesWhenNodesMissADeadBrokerAndStopMissingItAMomentApart`.
