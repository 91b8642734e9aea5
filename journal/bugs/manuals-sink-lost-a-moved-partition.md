# The manual's JDBC connector lost a partition under `{root}`

**Found by** an independent tester (a model).

**Seen.** A partition was detached while the sink was down. The sink then had none of its 100 rows, and nothing failed.

**Cause.** A move deletes rows in one topic and copies them to another. The connector named its tables by `source.table`, which is the same in both, so the deletes could land last.

**Fix.** It names them by topic, which is all that the promise about keys covers. With default topics, the names stay as they were.

**Cost.** A table that is given another `topic` gets another table in the sink.

**Test.** None in the project runs the manual's own text. `JdbcSinkIT` names its tables by topic.
