# FraudConsumer passed amounts that it could not read

**Found by** an outside tester of the clients.

**Seen.** 50,000 as `money` and 2,500,000 as `real` got `pass`.

**Cause.** Whatever was not plain digits counted as zero.

**Fix.** It reads exponents and `money`, and holds for review what it still cannot read, such as NaN.

**Cost.** None.

**Test.** `VerdictTest`.
