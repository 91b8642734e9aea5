# `verify` beside a copy doubled the cap on reads

**Found by** an outside tester of the operator's tools: 3.6 MiB/s under a cap of 2.

**Cause.** The command had a cap of its own, of which the coordinator knew nothing.

**Fix.** The coordinator already counts commands that keep a connection. While there is one, the nodes get half of the cap. `verify` takes half while any table is being read, and else all.

**Cost.** Beside each other, each takes twice as long. The nodes give way within about two seconds.

**Left.** Several `verify` commands at once do not know of each other, and each takes that share. A command could count the others before a scan, but its one connection is busy during it, so it would need a channel to the coordinator. That was not tried. `VerifyIT.soItDoesWithAnotherOfItsKind` is a known issue.

**Test.** `VerifyIT.itSharesTheCapOnReadsWithACopy`.
