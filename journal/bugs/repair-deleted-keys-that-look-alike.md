# A `debezium` repair deleted text keys that differ only in trailing zeros

**Found by** an independent tester (a model).

**Seen.** The keys `1.1` and `1.10` were both updated in a gap. The repair deleted both, and passed one off as a change of key to the other. The rows ended exact, but a sink first dropped all that cascades from them.

**Cause.** A key's hash ignores trailing zeros whatever its type, and `KeyedRepairEmitter` paired the last delete of a hash with its first read.

**Fix.** It gathers a hash's rows, and pairs them by their very keys. Changing the hash would have moved rows to other lanes.

**Cost.** A `numeric` key that has gone from `1.0` to `1.00` in a gap is now a `d` and an `r`, and no change of key.

**Test.** `KeyedRepairEmitterTest`.
