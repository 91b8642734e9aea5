# One loss of journal was logged twice

**Found by** `LogsIT`, which failed once on a busy machine.

**Cause.** A merger meets the loss when it reads. If the relay had come further than the merger's last commit, the relay's next batch shows the same loss again.
The table got one `truncate`, and the log two lines.

**Fix.** A line that repeats the one before it in the same commit is left out.

**Cost.** None.

**Test.** `TableEventsTest`.
