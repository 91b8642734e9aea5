# Two repairs stood still after a broker's crash

**Found by** `ShortTrialIT`, in full runs at e5089768 and ade9731f, on an overloaded machine.

**Seen.** The repair of `ties` began, and the broker crashed some seconds later. Four minutes after the storm that followed, `ties` and `emptied` still showed 0%.
Both are in one shard, which has one scan at a time. No node logged anything about the two.

**Cause.** The brokers' folders of both runs were left, and their mail shows one task of that scan still running at the end, with no piece and no word from its planner. One run was traced further:

1. While Kafka was down, the planner heard nothing of the scan's readers. It released them, but that message was lost.
2. The scan's window then had no task, so the planner gave it up. That needs no mail on its own node, and the mark waited in the source's log. This step is inferred from the next.
3. Kafka came back, and the planner adopted the scan, as it remembers a release for only ten seconds. A second later the reports showed the window closed.
4. Since 0948567d a scan gets no piece unless a committed state has its window. It was to start over once its readers had stalled, but a reader that waits for a piece counts as getting on.

So it waited for good, and held its snapshot. It takes no overload, and no release had it.

**Fix.** A scan carries the position of its low mark. If the merger has been past that for a second and does not have the window, the scan starts over.
That covers a window that an earlier planner gave up, and a low mark that the source lost.

For the same reason a scan held its snapshot for as long as its merger lagged. It now ends after 30 s of that, and the next begins once the merger has reached its low mark, with twice the patience.

| turned down | why |
|---|---|
| Only start over after a time with no window | That patience would double all through an outage, and the stall would last about as long again. |
| Remember releases for longer | A new planner remembers none. |

**Wrong guesses.** The renewal of snapshots, the prefetcher's allowance and the view of progress had no part in it. Five runs of the trial by itself passed.

**Cost.** The pieces of such a scan are read again, as they were before 0948567d. A lag that stays above 30 s delays a scan by that lag for each doubling.

**Tests.** `CopyingTest.aScanStartsOverIfItsWindowIsGivenUpUnderIt` and `aScanStartsOverIfAWindowThatItsPlannerHasNeverSeenIsGivenUp`. Both made no progress without the fix.
`aScanHoldsNoSnapshotThroughItsMergersBacklog` and `aScanOutlastsALagThatNeverEnds` are for the lag.

**Not repeated on real processes.** Six kills of a lone broker under several scans did not bring it about on the build before the fix, nor did a tester's cut between a merger and its mail.
So one more pass of `ShortTrialIT` after the fix proves little, and the evidence is the mail of the two failed runs.
