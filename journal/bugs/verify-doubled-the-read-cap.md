# `verify` beside a copy doubled the cap on reads

**Found by** an outside tester of the operator's tools: 3.6 MiB/s under a cap of 2.

**Cause.** The command had a cap of its own, of which the coordinator knew nothing.

**Fix.** The coordinator already counts commands that keep a connection. While there is one, the nodes get half of the cap. `verify` takes half while any table is being read, and else all.

**Cost.** Beside each other, each takes twice as long. The nodes give way within about two seconds.

**A second fix.** Several `verify` commands at once each took that share. The coordinator now puts their number into its assignment, which they watch anyway, and each divides by it. A newcomer is counted about a second late. `VerifyIT.verifySharesTheCapOnReadsWithAnotherVerify` shows it.

**Test.** `VerifyIT.verifySharesTheCapOnReadsWithACopy`.
