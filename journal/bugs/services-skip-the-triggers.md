# Supabase and Neon skip the triggers, and check passed

**Found by** reading `supautils`. Its function hook turns an event trigger into a no-op for a reserved role unless a superuser owns the function, and for any superuser but the owner. For a `SECURITY DEFINER` trigger it goes by the session's role, so even `anon` hides DDL through a function.
Neon's hook does the same for its administrators while `neon.event_triggers` is off.

**Working without** is not possible: the hook goes by the function's return type and owner, and on Supabase no customer is a superuser. What is left is [hidden DDL](hidden-ddl.md).

**Fix.** `HiddenDdl` finds both, and `check` and starting nodes refuse them under the risk `hidden_ddl`. It can do so only once the triggers exist, as their owner decides. A running Supabase pipeline stops at the upgrade until the risk is accepted.

**Test.** `ServerChecksIT.refusesTriggersThatSupautilsSkips` and `refusesNeonsSwitchForEventTriggers`, with the settings alone.
