# Another role in `source.url` stopped all output during a rolling restart

**Found by** an outside tester of the operator's tools, by the runbook's two steps. Output stood still for 43 s.

**Cause.** The set-up script took Tidemark's schema from every role but the new one, also from that of the running nodes.

**Fix.** It spares the role that has the slot, which can read the marks in the log in any case. A later run takes its rights away.

**Cost.** The former role keeps those rights until then. While both have nodes, each has its own connection limit and watchdog, and neither can end the other's connections. So a frozen relay of the former role keeps the slot until the server's timeout.

**Wrong guess.** Reruns stood still for 10 to 20 s, which looked like a wait between the two roles. The whole test machine had paused, as an idle thread of the script showed.

**Test.** `ConnectionLimitIT.theScriptForANewRoleLeavesTheFormerItsRightsWhileThatHasTheSlot`.
