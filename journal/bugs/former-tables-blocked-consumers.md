# Tables that were gone stopped consumers of the others

**Found by** two testers of the client, as three bugs.

| seen | cause | fix |
|---|---|---|
| After `progress` and the checkpoints were lost, a renamed table's old records blocked a shared partition. | A lane that no report named was taken for a future one. | Its records are passed over if reported ones follow them. |
| A partition that was dropped under `on_drop = "keep"`, and whose records had expired, stopped every new consumer. | The client demanded records that no `resnapshot` can bring back. | A consumer of all tables that has none of its rows goes without them, and the cut says so. |
| After any drop, the manual's query never again found BillingMirror whole. | Retired tables were recorded as not exact. | They are taken off the list. |

**Cost.** None.

**Tests.** `SeemingLossTest`, `NewTablesIT`.
