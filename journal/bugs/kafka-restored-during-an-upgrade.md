# A Kafka that was restored during an upgrade gave old seqs to other records

**Found by** an outside tester of the operator's tools.

**Seen.** Kafka was restored after the nodes of 0.4.0 had stopped, and before a new one had run. That passed for a plain gap, and ten seqs came again with other content.

**Cause.** Earlier relays did not [sign the slot's position](restored-kafka-reused-seqs.md), so their slot counted as one that was made by hand.

**Fix.** The script that upgrades the source's objects records that position, once, as the least that relays have confirmed. It does not vouch for the source's history.

**Cost.** A slot that lies beyond the journal for another reason at the upgrade, as one advanced by hand does, gives a `truncate` where a gap would have done.

**Test.** `InstallationUpgradeIT.whatItsRelaysConfirmedIsOnRecord`.
