# An independent test of failovers, messages and rights

Real processes, one node and one broker, under writes. A ledger's rows record their place in the log, so each lost or undone insert can be held against the announced gaps.
The scripts are `new/failovers-and-slots`, `new/false-announcements` and `new/rights-come-and-go`.

| tried | result |
|---|---|
| 16 failovers on 17 and 18, and one on 14: synced slots that are young, old or stale; a log up to 100 MB shorter, with a crash, a kill or a second failover; undone DDL; three standbys from before the epoch | No stop, no wrong row, no loss outside a gap. No young copy gave a gap, so replacing one was not reached. |
| Five crashes within 1.5 s of `new-epoch`; three dropped slots | The same. |
| A dropped slot, and a crash just as the new one stood | It stopped, as the fault model allows, and was exact after `--accept-gap`. |
| Garbage and repeats from a plain role, a prefix of 300 MB, real marks signed again | No effect. |
| False announcements from `pg_read_all_data` | Wrong rows, a leak and a node that died at each start: see [receipts.md](receipts.md). No kept table was emptied. |
| Nine rights, each gone for 0, 0.3 and 3 s | All tables healed with exact rows and no leak. The events of the table that lost a plain `SELECT` are **not confirmed**, for the reason below. |

**The judge's mistake.** It read `progress` after each step, but old reports are deleted within seconds, and a lane shows only its latest gap. It now follows the topic.
The rights script began to follow only after its first step, where it found changes outside the one gap that was left. That is probably the same mistake, but it was not run again.
A consumer that is away over two gaps likewise learns only of the second.

**Written, and not run:** slots copied by hand (five ways), a synced standby from before the epoch, a dropped slot with an orderly restart, and an expired slot with a crash.
On 14, the run ended at its second step, as the judge did not know Debezium's truncate event. On 17 it ended at a `new-epoch` that said "try again", probably the fault that 6b4f497a mends.
