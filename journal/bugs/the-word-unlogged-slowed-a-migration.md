# The word "unlogged" slowed a long migration

**Found by** an outside tester of the fixes. No release has it.

**Seen.** A text of 195 KB with 1,000 `ALTER TABLE`s took 26 s of CPU if it had one `CREATE UNLOGGED TABLE`, and 4 to 8 s if not.

**Cause.** The trigger that makes way for `SET UNLOGGED` ran its regular expressions over the client's whole text at each command.

**Fix.** It notes the names that it found, and reads a text once in each transaction. The same migration took 4.9 s with the word, and 6.4 s without.

**Turned down.** Removing the trigger, as PostgreSQL would again refuse `SET UNLOGGED` for a captured table.

**What is left.** Each command still searches the text for the word, and looks up every table that the text makes unlogged.

**Test.** `UnloggedIT.aTextOfManyCommandsIsReadOnce`, and the one after it.
