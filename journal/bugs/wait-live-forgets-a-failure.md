# `--wait-live` forgot a failure at each retry

**Found by** a test that failed once in CI.

**Seen.** A table with a row that PostgreSQL cannot print was shown as `copying`, with no error, when `status --wait-live=15` ran out of time. With more time, the command waited all of it, though it promises to exit once a table fails.

**Cause.** A table that a reader refuses is tried again, at least every 30 s, and is `copying` for a moment each time. The fifth try falls at about 15 s. `LiveWait` gives a failure 40 s to pass, and began that count anew at each try.

**Fix.** It keeps the failure until the table is live, or fails for another cause. If time runs out during a try, the message names the last failure.

**Cost.** None.

**Test.** `UnprintableRowIT.anUnprintableRowFailsItsTableWithTheCause`. It used to look at one instant of a state that alternates by design. It now waits for `failed` with the cause, and for the command to give up by itself. Without the fix, that runs into its 180 s.
