# A default copy slows writers past the margin (open)

**Found by** the project's own benchmarks, where the writers' p99 rose to as much as 4,155 ms.

**Cause, in part.** The brake steers by the writers' mean time, finds its limit by passing it, and never goes below 16 MiB/s. Checkpoints that the copy brings on are not in its model.

**Not tried yet.** A lower floor, and a slower search. Either needs a quiet machine to judge.

**Test.** `BrakeTest.aLongCopyKeepsTheWritersP99WithinTheMargin`, marked as a known issue. It shows the floor on a model of the source, not on PostgreSQL.
