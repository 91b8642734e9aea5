# A source's own short stalls throttled the copy

**Found by** a developer, who held up pgbench for 60 ms about once a second to test another change. The copy had no part in those stalls, and yet the brake stopped it for half of the time.

**Cause.** One sample of a stall meets so many writers that it multiplies its round's mean. A few such rounds passed for strain. The control period that followed often had no stall, which passed for relief, and the next stalls for the strain's return.

**Fix.** `StallFilter` leaves the first half second of a stall out of the mean. `Stalls` judges those by [a comparison](../writers-tail.md#short-stalls), which chance seldom wins.

**Cost.** Strain that multiplies the writers at once is noticed half a second later.

**Test.** `BrakeTest.aSourcesOwnStallsThatDwarfItsUsualWritesDoNotKeepStoppingTheCopy`. Without the filter, that model was read at 12 to 51 of 600 MB/s, and with it at 497 to 565.
