# A table's gap outlasted the `GRANT` that gave its right back

**Seen.** After `REVOKE` and a later `GRANT`, the table had no events until the coordinator had seen the right and started it again. With no node running, that was the whole outage.

**Cause.** The trigger logged the `REVOKE`, which marks the gate's columns as ungranted. It logged nothing for a `GRANT` on a published table, and only the coordinator's edit cleared the gate.

**Fix.** The table stays published without the right, so the log has all its rows. The trigger now describes each published table on which a `GRANT` gave the role something that it lacked.
If the gate was refusing rows, the relay takes that for a late arrival. The lane already knows that mark: it announces the gap up to there, and sends later changes to `early`. So the lane did not change.

| invariant | how |
|---|---|
| A revoke and a grant in one transaction still cost nothing. | The relay ignores the description unless the gate refused rows before that transaction. It still counts one entry, so that all relays number alike. |
| An outdated description opens no gate. | A `GRANT` locks no table, so a `REVOKE` or a column's rename can commit while it is open. Both describe the table, and the message has its snapshot. It counts only if that saw the last describing transaction, and if the stream began before the message. |
| Such a race costs no later event. | The trigger describes the tables again just before the commit. That also serves two overlapping grants that are both needed. |
| A right that went with a membership can come back by a `GRANT`. | That gate is shut, and the description opens it as the coordinator's edit would. |

**Turned down.** Locking each table against DDL, as an edit of a gate does. That keeps no `REVOKE` out, and `GRANT ON ALL TABLES` could fill the server's table of locks.

**What is left.** No trigger runs at `COMMIT PREPARED`, or between the last trigger and the commit. If DDL on the table commits in there, the log has two descriptions, and neither saw the other's transaction.
If the relay restarts in there, it cannot tell whether such DDL came. A node's look then ends the gap, as for a membership. We did not try to merge the two descriptions.

**Tests.** `UnlockedArrivalsIT.aGrantThatComesBackEndsItsGap`, `RegrantsIT` and `LaterCommitsIT.theGapOfARevokeEndsAtTheGrant`.
