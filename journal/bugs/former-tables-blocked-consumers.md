# Tables that were gone stopped consumers of the others

**Found by** two testers of the client, as three bugs.

| seen | cause | fix |
|---|---|---|
| After `progress` and the checkpoints were lost, a renamed table's old records blocked a shared partition. | A lane that no report named was taken for a future one. | Its records are passed over if reported ones follow them. |
| A partition that was dropped under `on_drop = "keep"`, and whose records had expired, stopped every new consumer. | The client demanded records that no `resnapshot` can bring back. | A consumer of all tables that has none of its rows goes without them, and the cut says so. |
| After any drop, the manual's query never again found BillingMirror whole. | Retired tables were recorded as not exact. | They are taken off the list. |

**Broken once more.** A later fix had the client follow lanes that have no record yet. The renamed table is reported again as such a lane, so its old records were waited for; the tester's script showed it.
Records beyond the report of a lane that has not begun, or has retired, are now passed over in the same way.

**Cost.** None.

**Tests.** `SeemingLossTest`, `NewTablesIT`.
