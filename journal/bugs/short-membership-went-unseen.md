# A membership that came and went between two looks let rows out

**Found by** the new test of a right that returns with a membership, whose first version hung: the table stayed live for three minutes without its right.

**Cause.** The test gave the role a membership, revoked its own grant, and revoked the membership, all within milliseconds. The trigger saw no loss at the `REVOKE`, as the group had the right. The relay compares a hash of the memberships, and found the same before and after. With no node running, the window is the whole outage.

**Fix.** A trigger that goes by the role's rights compares the memberships with the hash that a relay last noted. If they differ, it spoils that hash. A relay then restarts, and compares all gates with the grants.

**Left.** If one transaction both gives the membership and relies on it, a running relay can note the hash again before that commits. It then has until the membership goes to look once more. A table that is dropped before the relay looks is not judged.

**Test.** `RegrantsIT.aMembershipThatComesAndGoesBetweenTwoLooksLetsNothingOut`.
