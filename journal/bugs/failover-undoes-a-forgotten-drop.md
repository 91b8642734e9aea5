# A failover undoes the drop of a forgotten table

**Open.**

**Found by** the simulator's seed 273063, once [its first failure](gap-between-revival-and-watch.md) was fixed. It has not been shown on real processes.

**Seen.** A table was dropped and forgotten. A failover then lost the commits back to before the drop, and the table was written to in the log that the relay passes over. Its shard reported a position beyond those changes, which had no events, and the table had no gap.

**Cause.** A gap is announced by each lane that the merger has, and a forgotten table has none. The coordinator starts the table again as a late one, and only that start announces a gap, from 0.

**Not tried.** The merger could reopen the lanes whose last reports lie above the fork. It would have to read them from `schemas`, though, and its output must follow from the journal alone.

**Test.** `UndoneDropTest.aForgottenTableAnnouncesTheGap`, marked as a known issue.
