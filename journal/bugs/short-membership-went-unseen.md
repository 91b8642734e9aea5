# A membership that came and went between two looks let rows out

**Found by** the new test of a right that returns with a membership, whose first version hung: the table stayed live for three minutes without its right.

**Cause.** The test gave the role a membership, revoked its own grant, and revoked the membership, all within milliseconds. The trigger saw no loss at the `REVOKE`, as the group had the right. The relay compares a hash of the memberships, and found the same before and after. With no node running, the window is the whole outage.

**Fix.** A trigger that goes by the role's rights logs the hash of the memberships that it saw. When the relay has read that transaction, it asks whether the role still has them all.
If not, it shuts the gate of each table that is now unreadable or dropped, before it reads or confirms anything more. That costs a query only if the hash differs from the present one.

**Our first fix** had the trigger spoil the hash that a relay had noted in a sequence. That took effect before the commit, so a relay could note the hash again too early. It also lost which memberships had been relied on, so a table that was dropped meanwhile was not judged.
And it missed a `REVOKE` that stays open while a membership of long standing ends. A message comes with its commit, and has none of those faults.

**Tests.** The four in `RegrantsIT` from `aMembershipThatComesAndGoesBetweenTwoLooksLetsNothingOut` on.
