# A default copy slows writers past the margin (open, in part)

**Found by** the project's own benchmarks, where the writers' p99 rose to as much as 4,155 ms.

**Cause, in part.** The brake never went below 16 MiB/s, and passed the source's limit again every 40 s. Each time slows writes for two or three seconds, which is enough to set their p99.

**Changed.** It starts at 8 MiB/s instead of 40, doubles in 6 s instead of 2, and can go down to 4 MiB/s. Beside writers, a cut holds for six minutes.
In the model of a source that bears 12 MiB/s, writes are slow for under 1% of the time in each of 100 seeds, where the first seed had 39%.

**On PostgreSQL the margin is still missed.** [Benchmarks](../figures-0.5.0.md#writers-beside-a-copy-in-050) has the runs, whose ranges before and after overlap.
The median write hardly slows while the p99 does. The brake sees only the mean, and ignores a stall of a round or two on purpose. What causes those stalls was not traced.

**Cost.** Beside writers, a copy needs about 40 s to reach 600 MB/s, and may run at a quarter of the old floor, which also keeps a scan's snapshot open for longer.
A needless cut costs 28% for six minutes. In a model whose writers wander between 1 and 4 ms by themselves, the rate fell from 203 to 305 MB/s to 87 to 244.

**Tried and failed.**

- When every cut began the hold anew, needless ones added up, and that model ran at 62 to 224 MB/s.
- `BrakeTest` still does not hold for every seed: up to 10 in 100 fail a case. None now does so by reading too fast, which 9 did. One takes writers for behind, and the rest are too slow.
  Control periods of 12 rounds made that up to 30. A higher threshold of proof missed the margin in 10.

**Tests.** `BrakeTest.aLongCopyKeepsTheWritersP99WithinTheMargin` passes. So does `aCopyThatCausesOnlyShortStallsKeepsTheWritersP99WithinTheMargin`, since the brake [judges short stalls](../writers-tail.md), where their causes are traced too. Both are models of the source.
