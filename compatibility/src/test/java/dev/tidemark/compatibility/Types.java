package dev.tidemark.compatibility;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A table with a column for each type, and rows of usual and of extreme values. */
final class Types {
  private static final int ROWS = 6;

  /** A type, and then values in SQL. Rows beyond a type's values are NULL. */
  private static final List<List<String>> SAMPLES =
      """
      smallint | 7 | -32768 | 0
      integer | 7 | -2147483648 | 0
      bigint | 7 | 9223372036854775807 | -1
      oid | 7 | 4294967295
      boolean | true | false
      real | 1.5 | 0.1 | 'NaN' | 3.4e38
      double precision | 1.5 | 0.1 | '-Infinity' | 1e-300
      numeric(12,2) | 1234.5 | -0.01 | 0
      numeric(38,0) | 1 | -99999999999999999999999999999999999999
      numeric | 1.50 | -123456789012345678901234567890.123456789 | 1000 | 0.000 | 'NaN'
      money | 12.34 | -1234567.89 | 0
      text | 'plain' | E'"quoted" \\\\ \\t\\n\\x01' | '釜山 🚢' | ''
      varchar(10) | 'abc' | ''
      char(5) | 'ab' | 'abcde'
      bytea | '\\x00ff10' | ''
      bit(1) | B'1' | B'0'
      bit(10) | B'1010000011' | B'0000000001' | B'0000000000'
      bit varying(20) | B'101' | B'0000000001' | B'1111111111111'
      date | '2024-02-29' | '1969-12-31' | '0001-01-01' | 'infinity' | '-infinity' | '0044-03-15 BC'
      time | '12:34:56.789012' | '00:00:00' | '24:00:00'
      time(3) | '12:34:56.789' | '23:59:59'
      time with time zone | '12:34:56.789+02' | '00:30:00+05:30'
      timestamp | '2024-02-29 12:34:56.789012' | '1969-12-31 23:59:59.999999' | 'infinity' | '-infinity'
      timestamp(3) | '2024-02-29 12:34:56.789' | '1900-01-01' | 'infinity' | '-infinity'
      timestamp(0) | '2024-02-29 12:34:56'
      timestamptz | '2024-02-29 12:34:56.789012+02' | '2024-01-01 00:00:00+00' | '2024-01-01 00:00:00.5+00' | 'infinity' | '-infinity' | '12345-01-01 00:00+00'
      timestamptz(3) | '2024-02-29 12:34:56.789+02' | '2024-01-01 00:00:00+00'
      timestamptz(0) | '2024-02-29 12:34:56+02'
      interval | '1 year 2 months 3 days 04:05:06.789' | '-1 day' | '0'
      uuid | 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'
      json | '{"b": 1,  "a": [null]}' | 'null'
      jsonb | '{"b": 1,  "a": [null]}' | '"x"'
      inet | '192.0.2.1' | '2001:db8::/32'
      cidr | '192.0.2.0/24'
      macaddr | '08:00:2b:01:02:03'
      int4range | '[1,5)' | 'empty'
      tstzrange | '[2024-01-01 00:00+00,2024-02-01 00:00+00)'
      daterange | '[2024-01-01,)'
      mood | 'calm' | 'rough'
      integer[] | '{1,NULL,3}' | '{}'
      bigint[] | '{9223372036854775807}'
      boolean[] | '{t,f}'
      double precision[] | '{1.5,0.1}'
      numeric(6,2)[] | '{1.5,-2}'
      text[] | ARRAY['a,b', 'NULL', NULL, '"', '']
      varchar(5)[] | '{a,b}'
      uuid[] | '{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}'
      date[] | '{2024-02-29}'
      timestamp[] | '{"2024-02-29 12:34:56.789012"}'
      timestamptz[] | '{"2024-02-29 12:34:56.789012+02"}'
      smallint[] | '{1}'
      real[] | '{1.5}'
      bytea[] | ARRAY['\\x01'::bytea]
      time[] | '{12:34:56.789}'
      inet[] | '{192.0.2.1}'
      mood[] | '{calm,rough}'
      numrange | '[1.5,2)'
      macaddr8 | '08:00:2b:01:02:03:04:05'
      tsvector | 'a fat cat'
      point | '(1.5,2)' | '(-0.25,1e20)'
      quantity | 7
      price | 1.5
      jsonb[] | ARRAY['{"a": 1}'::jsonb]
      """
          .lines()
          .map(line -> List.of(line.split(" \\| ", -1)))
          .toList();

  private Types() {}

  /** Each column is named after its type. */
  static String create() {
    return SAMPLES.stream()
        .map(sample -> "\"%s\" %s".formatted(nameOf(sample.getFirst()), sample.getFirst()))
        .collect(Collectors.joining(", ", "CREATE TABLE types (id integer PRIMARY KEY, ", ")"));
  }

  /** The last row is all NULL. */
  static List<String> inserts(int firstId) {
    return IntStream.rangeClosed(1, ROWS + 1)
        .mapToObj(row ->
            SAMPLES.stream()
                .map(sample -> row < sample.size() ? sample.get(row) : "NULL")
                .collect(
                    Collectors.joining(
                        ", ", "INSERT INTO types VALUES (" + (firstId + row) + ", ", ")")))
        .toList();
  }

  private static String nameOf(String type) {
    return type.replace("[]", "_array").replace(")", "").replaceAll("\\W", "_");
  }
}
