# Runs of 0.6.0 at full scale

## The questions

1. **Does anything grow in two hours at 60,000 writes/s over 4,000 tables?** Heaps, spill folders and internal topics must stay level, with a retention, steady table sizes
   and daily maintenance sped up. PostgreSQL needs about 8 cores for this rate, and three stock brokers with 4,000 topics need 24 by [Sizing](../docs/sizing.md). With three nodes and
   the writers that is 48 cores on eight machines, which one machine of 32 cannot give.
2. **Does a power loss of all brokers, or of the source, in mid-copy end exact or in a stop?** Killing a process keeps the page cache, so only machines that lose their
   unsynced writes can tell. It takes three brokers, a source, a machine for nodes and one for the checker.
3. **Is the output exact when 100 of 1,000 small nodes are killed at once during the copy?** They take about 70 GB and 20 cores when idle, beside the brokers and the source.
