# A table that was included again was exact with none of its rows

**Found by** an independent tester (a model).

**Seen.** A consumer began while a table was excluded and its records had expired, and was left without it. The table came back, and a gap ended its repair by the digest. The cut called it exact, with 1 of 1,000 rows.

**Cause.** The cursor counted on a truncate whenever a retired lane went on, and forgot at the next record that it lacked rows.

**Fix.** Only a truncate makes up for them. A change before that, or a live report, throws `MissingRecordsException`. After the `resnapshot` that it asks for, the same bookmark skips to the new copy.

**Cost.** Such a consumer stops, as a new one would.

**Test.** `ForgoneRowsTest`, of whose five cases three failed before.
