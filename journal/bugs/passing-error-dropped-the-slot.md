# A passing error cost the slot

**Found by** an outside tester of the fix for [undecodable log](undecodable-log-was-retried-for-ever.md).

**Seen.** A file of the log was missing for a few seconds. The relay dropped its slot, and events that the source still had were lost to a gap.

**Cause.** Any error that came three times at one place was taken to last, unless it was on a list of passing ones. That list lacked a missing file, and no such list can be whole: a file of zeros is an internal error.

**Fix.** The list is now of the errors that last: bad text, a value over 1 GB, and something that the catalog lacked at that point of the log. Any other is tried again.

**Turned down.** A least time before the slot goes. It only says how long a fault may take to be mended.

**Cost.** An error that lasts and is not listed stops all output until an operator drops the slot, or it passes `max_slot_wal_keep_size`. Waiting can be ended, while a dropped slot cannot be had back.
That proved too much, and [the wait now has an end](deep-value-stopped-all-tables.md).

**Test.** `UndecodableLogIT.aFileOfTheLogThatIsAwayForAWhileCostsNoGap`.
