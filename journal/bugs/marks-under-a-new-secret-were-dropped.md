# Marks under a new secret were dropped in silence

**Found by** an outside tester of everyday operations.

**Seen.** After `pg_restore --clean --single-transaction` under a running node, output stood still and the table stayed `live`, until the node was restarted.

**Cause.** The restore makes a new secret. The relay had read the old one at its start, and took every later mark for a forgery, including the one that says that
the triggers were replaced.

**Fix.** At a wrong signature, `SecretWatch` reads the secret again over the spare connection. If it differs the relay starts over, finds its guard broken, and announces
a gap. Otherwise it logs a warning, once for each tail.

**Turned down.** Starting over at every wrong signature, which would let any user keep the relay from running.

**Cost.** Forged messages cost one short connection for all that are in the log by then.

**Test.** `UndecodableLogIT`.
