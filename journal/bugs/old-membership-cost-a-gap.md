# A membership that was over 2^31 transactions old cost a gap

**Found by** an independent tester (a model), who moved the server's counter of transactions.

**Seen.** The role was given one more membership while a dropped table had unread changes. The relay took that for a lost right, and refused them.

**Cause.** To prove that a role has only gained rights, `has_kept_rights` looks for the earlier hash among the present memberships without the newest ones. It ordered them by `age(xmin)`, which is negative for a frozen row of that age.
`groups_of_singles` compared ages too, which on PostgreSQL 14 would have made the relay read once for each partition after an unsendable row.

**Fix.** Memberships are no longer ordered. Any subset proves as much, so it tries leaving out each set of the transactions that wrote them, the smallest sets first.
That is every set for up to 10 such transactions. Beyond, it stops at 1,024, and a miss costs the gap as before.
A group's row counts as recent only if it lies within what the slot can decode, and is then compared with the 64-bit id in the single's name.

**Turned down.** An unsigned age, which is wrong again after 2^32. Keeping the set beside its hash: the triggers' messages bring hashes of other times too, and 0.8.0 has stored none.

**Test.** `WraparoundIT.aNewMembershipBesideAnAncientOneTakesNoRightAway` and `anAncientGroupServesANewTableUntilItIsTouched`.
