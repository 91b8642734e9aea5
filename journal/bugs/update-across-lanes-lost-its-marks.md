# An update that changed lane passed the fraud check, and lost its Debezium marks

**Found by** an outside tester of clients and connectors. With four lanes, 78 of 100 updates from 900 to -900 got two `pass` verdicts, and 75 of 100 changes of key had neither `source.key_change` nor `__debezium.newkey`.

**Cause.** Each lane emitted its half as a plain delete or insert. FraudConsumer judged each half against the whole limit.

**Fix.** A `debezium` half carries the other row to the codec, which writes the mark and the header. `source.lane_change` tells a reader not to wait for the other half. The client's `Schema` has `lanes`, and in a table with several FraudConsumer holds a delete or an insert from half of its limit on. An update that reaches the limit always has such a half.

**Turned down.** Putting the other row into `json` and `arrow` records would allow exact verdicts, but changes both formats. Declaring `lane_change` in every Connect schema would change the bytes of records that an upgrade sends again.

**Cost.** In a table with several lanes, real inserts and deletes of 500 to 999 go to review too. A consumer that pairs halves by `key_change` must mind the new field.

**Test.** `LaneChangeTest`, and `VerdictTest.whatMayBeHalfOfALargeUpdateIsHeld`.
