# A consumer hung when its clock was set back

**Found by** the author of [the same fix for nodes](clock-set-back.md) (a model).

**Seen.** The client's `poll` lasted as long as the step.

**Cause.** Kafka's clients time their waits by the wall clock.

**Fix.** A steady timer wakes a poll that is a second overdue. Once the wall clock has fallen behind the steady one, `KafkaTopics` makes its consumer and admin client anew, as they would put off reconnecting. Both use only Kafka's public interface. Polling with no wait was weighed, but leaves those pauses.

**Cost.** A timer for each poll. A step in the moment in which the admin client waits to retry still prolongs that one call.

**Test.** `IdlePipelineIT.aPollEndsInTimeThoughTheClockIsSetBack`
