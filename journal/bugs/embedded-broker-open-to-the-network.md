# The embedded broker served the network, with only a warning

**Found by** a review of the manual against the brief.

**Cause.** It tells users apart by who owns their socket, which works only on loopback. Elsewhere it started with no check at all.

**Fix.** `up` refuses an address that is not on loopback, unless `kafka.embedded_users` is `["*"]`. `tidemark broker` is as it was: it has no config, and is given its cluster's addresses by hand.

**Cost.** A config with such an address needs that key.

**Test.** `LocalUserAccessIT.theBrokerOpensToTheNetworkOnlyIfTheConfigSaysSo`.
