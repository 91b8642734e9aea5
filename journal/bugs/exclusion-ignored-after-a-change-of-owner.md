# An exclusion never took effect after a change of owner

**Found by** an independent tester (a model).

**Seen.** A captured table got an owner for whom the administrator may not act. A column that was then excluded went on reaching `early`.

**Cause.** `edit_gates()` took the refusal of its `LOCK TABLE` for a busy table, for ever.

**Fix.** Tidemark's role locks the tables first, and the administrator the rest. Without a grant on the whole table, the lock is taken by a subquery that is neither planned nor run.

**Cost.** None that is known.

**Test.** `ChangingRolesIT`.
