# Some switches to `debezium` split keys, and are not refused

**Found by** an outside tester of [the refusal](switch-to-debezium-split-keys.md), f34bf044. **Still open.**

**Seen.** In three cases `check` passed a switch from `json`. A partition was then merged into its sibling, and a sink that goes by key kept 100 of 200 rows.

**Causes,** as read in the code.
- The partitions got their key after the switch. `FormatSwitch` passes keyless ones, and nothing looks again.
- One partition was left at the switch. `ShardChooser.place` had a new one join a dropped sibling, which was on another shard. This did not show in every run.
- The topic had a `debezium` partition that 0.4.0 began, of another root. `FormatSwitch` takes that for a switch under way, and passes the whole topic.

**No fix was tried,** as they were found too late to test one.

**Tests.** Two in `SiblingPlacementTest`, marked as known issues. `aNewPartitionJoinsTheSiblingThatIsLeft` has the second case.
`partitionsThatWereSwitchedToDebeziumShareTheirShards` shows the placement that the other two end in. It does not run `FormatSwitch`, which needs a broker, so a wider refusal must replace it with cases in `FormatSwitchIT`.
