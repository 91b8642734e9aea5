# A node exited at its start while one of three brokers was out

**Found by** an outside check on separate machines.

**Seen.** It said that Kafka does not answer, seven times in one trial.

**Cause.** Each step of the start had one try, which can be shorter than Kafka's failover.

**Fix.** A step that meets silence is repeated as long as any broker answers. A refusal, or no answer at all, may be a wrong config, and still ends the node.

**Cost.** A wrong address takes 8 s longer to report.

**Test.** `StartWithoutABrokerIT`.
