# A change of role left most tables without a grant

**Found by** an independent tester (a model).

**Seen.** The script for a new role, run beside the old nodes, granted 95 of 1,000 tables and exited 0. The others failed after the restart, with gaps.

**Cause.** `prepare()` asked the database for the role, and the old relay had written its own name there again on reconnecting.

**Fix.** The script names its role in a setting of its own session.

**Cost.** None.

**Test.** `ChangingRolesIT`.
