# Formats: what had to be decided

## Exact images from Debezium's encodings
Repair and `verify` read the output back and need each row's exact bytes. Debezium's encodings lose
some: 1.50 and 1.5 are alike in an unconstrained `numeric`, and an interval becomes microseconds.
Carrying the whole image in every record would add its size to each. Instead the encoder converts each
value back, and adds the source's text only for cells that differ. No encoding has to be trusted, and
common rows carry nothing extra. With its many members, the format takes 4.9 µs a row, against about
2 for `json`.

## Deletes first in a repair
A repair's rows are ordered by key hash and then by bytes, so a key's new row could come before the
delete of its old one. That is right for a multiset, but a consumer that keeps rows by key would end
with neither. `Framer` puts a key's deletes first, also across segments.

## Topic names
Kafka refuses `a_b.c` beside `a.b_c`. Escaping every `_` in a schema would settle that with no state,
but would disfigure common names to guard against a rare case. The catalog already orders all tables,
so it gives the later of two a suffix.

## Arrow's bytes are written directly
Arrow's Java library keeps vectors outside the heap and needs JVM flags, and the schema has only four
types. It is a test dependency, and reads what is written here. Buffers use Zstandard level 1, which
gives 96 bytes for a 200-byte row; LZ4 was not tried for them.

## Details, as built

### How this is tested

`./mvnw verify -pl compatibility -am -Dtest=None -Dit.test='DebeziumIT,FlinkIT'` runs both of these
on PostgreSQL 18.

- **Debezium 3.7.1** and Tidemark capture the same copy, inserts, updates, deletes, change of key and
  new column, over 63 types with their extreme values, in both decimal modes. Every field of every
  key, value, schema and header must be equal, but for the differences above. Extensions' types, `xml`
  and arrays of domains are not among them.
- **Flink 2.2.1** groups, counts and sums two keyless tables under load, one of them mostly identical
  rows. Its results must equal PostgreSQL's after a merger is killed as the copy begins, after the relay
  is killed, and after a `TRUNCATE`.
