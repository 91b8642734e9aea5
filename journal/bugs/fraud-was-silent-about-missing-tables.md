# FraudConsumer said nothing about a table that it did not get

**Found by** an outside tester of the clients.

**Seen.** With a misspelt or failed table it ran on, with no verdicts and no word.

**Cause.** It looked only for gaps in a cut.

**Fix.** It also warns once of each table that is absent or has failed.

**Cost.** None.

**Test.** `VerdictTest.aTableThatGetsNoVerdictsIsNamed`.
