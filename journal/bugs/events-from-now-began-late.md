# `eventsFromNow()` dropped changes made after `open()`

**Found by** an outside tester of the client.

**Seen.** Five payments that were committed between `open()` and the first `poll` never came.

**Cause.** The lanes' starting points came from the reports that the first poll fetched.

**Fix.** `open()` reads the reports itself, as they may be trimmed by the first poll. A bookmark has the starting points from then on.

**Cost.** `open()` waits for `progress` and `schemas`, and gives up after two minutes.

**Test.** `EventsTest`.
