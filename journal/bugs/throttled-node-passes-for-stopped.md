# A throttled node passed for stopped

**Found by** a test that failed in about one full run of three.

**Seen.** Under a quota of 200 kB/s, one `status` said that no node was running, and named no quota. `destroy`, `verify` and the commands that write marks ask the same `ClusterWatch`.

**Cause.** A watcher listens for 1.5 s, and took silence for a quota's only if the last record had the header `throttled`, or Kafka throttled its own probe. That had four holes:

- The answer that first tells a producer of a quota also silences it, so the last record before the first silence has no header. In the test that silence lasted 1.2 to 2.4 s. The probe finds nothing once the excess has left Kafka's window, or if the quota is by client id.
- A writer that replaced a silenced one knew of no quota, and left the header off again.
- The look at the last record threw away the beats that had come since the listening ended, or had been slow to arrive.
- Beats that had been heard expired while the probe and that look went on.

The first two show in `_beats` of the test's runs. The failure itself did not recur in 15 traced runs, so which hole it took is inferred.

**Fix.** When a record without the header draws a delay, the node writes a record with the header and no value over a new connection, whose first write a broker always takes. Earlier releases skip it.
A new writer keeps the header for 30 s. A watcher that has not heard all nodes reads up to the topics' ends before it first answers, and fails if it cannot. It counts a beat's age up to the end of the listening.

**Turned down.** Counting every node as running for a minute after its last beat, or listening that long. Either would make `status` wrong or slow after each real stop.

**Cost.** One short connection whenever a quota begins to hold a node back.

**Test.** `ClusterWatchIT.aNodeThatItsFirstThrottledBeatSilencesStillRuns` and `aNodeWhoseBeatsReachTheWatcherLateStillRuns`.
