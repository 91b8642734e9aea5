# `verify` exited 0 without looking at a live table

**Found by** two independent testers (models), in five runs.

**Seen.** A config said `copy = false` for a table that had been copied. The table stayed live in its topic, and `verify` passed over it without a word, even with half of that topic deleted.
Such a config could be a rollback, which nodes accept. But a new edit was accepted too, although the manual says that it is refused.

**Cause.** `verify` asked the config which tables have only events. And the digest by which a node tells an edit from a restart left `copy` out.

**Fix.** `VerifiedTables` leaves a table out only if no lane of it uses its topic, also with `--target`, and `verify` says how many it has left out.
A node records a second digest, which also covers the keys that decide whether a table is copied. Only a config with that one on record may say `copy = false` of a copied table.

| turned down | why |
|---|---|
| Add `copy` to the one digest | Every config of 0.8.0 with `copy = false` would count as edited at the upgrade. A table that DDL had made a misfit would then keep its nodes from starting. |

**Cost.** One more entry in the catalog for each config with `copy = false`.

**Tests.** `StreamingIT.withoutACopyUntilOneIsAskedFor` and `aConfigThatStopsTheCopyOfACopiedTableIsRefused`.
