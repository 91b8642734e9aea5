# `destroy` exited 0 and left the slot

**Found by** an outside tester of the operator's tools.

**Seen.** With `source.url` naming another database, `check` advised `destroy`. That deleted the topics, and with them the only record of the bound database, whose slot and triggers remained.

**Cause.** `destroy` never compared the catalog's binding with the source.

**Fix.** It makes the comparison that `check` makes, and refuses before it removes anything. The advice now says to use the old `source.url`.

**Still open.** With the embedded broker down, `destroy` cannot see running nodes, and drops the slot under them. Their connections to the source might show them; that was not tried.

**Cost.** None.

**Test.** `DestroyIT`.
