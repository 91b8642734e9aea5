# The manual's recipe for a cut gave part of a table

**Found by** an outside tester who checked consumers' records against the promises.

**Seen.** With every lane reported `live`, the recipe in `docs/formats.md` gave 8,120 of a table's 10,000 rows.

**Cause.** The lowest position of the shards can lie below the last chunk of a table in another shard. The recipe lacked the rule that the client has: the lane must have been `live` at that position.

**Fix.** The recipe has the rule. The tester's script follows the old recipe to the letter, so it was rerun with that one step added.

**Cost.** None.

**Test.** `SubscriptionTest` holds the client, which follows the recipe, to the source at every exact cut. No code changed.
