# Keeping a copy from slowing PostgreSQL's writers

## The problem
At default limits, writers' p99 may rise by 10%. With the source on 8 cores of its own, it went from
3.2 to 14 ms (`writer-latency.sh`, 87216b6). The throttle waits for commits to take twice as long plus
10 ms, and never moved.

## What is possible
Bare `COPY` streams beside pgbench at 3,000 transactions/s, on 16 cores of an idle machine, 4 s each.
With no stream the p99 wandered between 3.2 and 3.9 ms.

| streams | 1 | 2 | 3 | 4 | 6 | 8 | 11 |
|---|---|---|---|---|---|---|---|
| p99, ms | 3.4, 3.8 | 3.7, 4.2 | 4.5 | 3.7, 4.7 | 5.6 | 3.7 | 37 |

So 10% allows a few reads. A copy at nearly its idle speed cannot have that too, which is why the margin
is a setting.

## The sign
- **How late a sleep in the server wakes.** Its median hardly moved even when writers queued for seconds.
- **`active_time` in `pg_stat_database`.** It includes the copy's own. Not tried.
- **Writers in a transaction, over the rate of transaction ids (chosen).** That is their mean time, and
  any role may see both. Tidemark's own marks count as transactions, which hides some of the slowdown
  on a source with few writes.

## The lever
| | p99 on 8 cores |
|---|---|
| Take reads away | Not built: it ends scans that may be hours old. |
| Cap the rate of all eleven (dd50fc0) | 2.4 to 10.7 ms |
| Cap the rate, and add reads only as it needs them (chosen, 56d2849) | 2.5 to 2.6 ms, and 2.6 to 2.8 ms |

The wrong guess was that an even mean makes an even tail. Under the cap alone the median stayed put, and
we take the tail to come from eleven reads filling their sockets at once. That version also began at
50 MB/s and grew faster, and its floor was 10 MB/s. On another machine its two runs did not end in 300 s,
probably because they sat at that floor; the chosen one was not run there.

[One controller](brake.md) has since replaced this one.

## Details, as built

### WAL

The table gives the bytes of WAL for each row. It leaves out full-page images, which would lower these ratios.

| Write | Default identity | Full identity | Ratio |
|---|---|---|---|
| A pgbench transaction | 549 | 678 | 1.23 |
| Update, 100-byte row | 176 | 296 | 1.7 |
| Delete, 100-byte row | 70 | 182 | 2.6 |
| Update, 1,000-byte row | 1,083 | 2,110 | 1.9 |
| Delete, 1,000-byte row | 88 | 1,107 | 13 |
| Update of an integer beside a 20 kB out-of-line value | 152 | 20,235 | 133 |
| Delete of that row | 687 | 20,761 | 30 |
