# BillingMirror read values under its own server's settings

**Found by** an independent tester (a model).

**Seen.** Under `es_AR`, the `money` 234.50 became 23450.00 in an exact table. Under `en_GB` the mirror ended at each start. By reading, so did a `regclass` that named a table which it lacked.

**Cause.** The text is made under fixed settings, and was read under any.

**Fix.** The mirror sets `lc_monetary`, `array_nulls`, `xmloption` and the others for its session. It keeps the `reg` types as `text`.

**Cost.** Amounts that it has already misread stay wrong until the table is copied afresh.

**Test.** `BillingMirrorIT`, whose mirror has other settings, and `MirrorTableIT.theNameOfAnObjectInTheSourceIsText`.
