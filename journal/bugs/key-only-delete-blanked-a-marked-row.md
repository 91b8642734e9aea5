# A delete that had only a key blanked the row in a marking sink

**Problem.** A row that was written with other columns is deleted by its stored Kafka key, as after a new epoch. That delete had only the key in `before`, under the old record's whole schema.
`ExtractNewRecordState` turns it into an upsert, and the JDBC sink wrote NULL to every other column.

**How it was known.** `JdbcSinkIT.aDeleteThatHasOnlyAKeyBlanksNothingInAMarkingSink` failed on a real worker. Two earlier tries, with `resnapshot` and `--fresh` after a dropped column, made no such delete: the lane still knew its old columns.

**Fix.** The delete's schema declares only the key's columns, so the sink leaves the others alone.
Carrying the whole old row was the other option. It was not built, as it would put the values of a column that has since been excluded into new records.
