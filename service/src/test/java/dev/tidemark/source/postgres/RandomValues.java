package dev.tidemark.source.postgres;

import dev.tidemark.source.postgres.connection.Names;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Random SQL expressions for each of PostgreSQL's types, with their edge cases. */
final class RandomValues {
  static final String TYPES =
      """
      CREATE TYPE mood AS ENUM ('zest', 'a "b', 'é,{}', '');
      CREATE DOMAIN feeling AS mood;
      CREATE DOMAIN small AS int; CREATE DOMAIN smaller AS small;
      CREATE TYPE mixed AS (t text, f float8, at timestamptz, m mood, b bytea)
      """;

  private static final List<String> CHARACTERS =
      List.of(
          "a", "B", "z", " ", "\t", "\n", "\r", "\\", "N", ".", "'", "\"", ",", "{", "(", "\b",
          "\f", "\u000B", "\u0001", "é", "ß", "\uFFFD", "😀", "0", "-");

  private final Random random;
  private final Map<String, Supplier<String>> texts = new LinkedHashMap<>();

  RandomValues(long seed) {
    random = new Random(seed);
    numbers();
    times();
    for (String type : List.of("text", "varchar(40)", "char(12)", "name")) {
      texts.put(type, this::text);
    }
    texts.put("\"char\"", () -> pick("a", "\\", "\t", ""));
    texts.put("bytea", () -> "\\x" + hex(random.nextInt(5)));
    texts.put("uuid", () -> hex(16));
    texts.put("macaddr", () -> hex(6));
    texts.put("macaddr8", () -> hex(8));
    texts.put("boolean", () -> pick("t", "f"));
    for (String type : List.of("mood", "feeling")) {
      texts.put(type, () -> pick("zest", "a \"b", "é,{}", ""));
    }
    fixed("json", "{\"a\":  1.0,\n\"a\": \"\\t\"}", "null", "[]");
    fixed("jsonb", "{\"b\": 1.00, \"a\": [\"\\n\", 1e3]}", "\"\\\\N\"");
    fixed("jsonpath", "$.a[*] ? (@ > 1.50)");
    fixed("xml", "<a b=\"1\">\t&amp;</a>", "<?xml version=\"1.0\" encoding=\"UTF-8\"?><a/>");
    fixed("inet", "10.0.0.1/8", "::ffff:1.2.3.4");
    fixed("cidr", "10.0.0.0/8");
    fixed("bit(3)", "101");
    fixed("varbit", "", "0011");
    fixed("point", "(0.1,1e-310)", "(NaN,-0)");
    fixed("line", "{0.1,0.2,0.30000000000000004}");
    fixed("lseg", "[(0,0.1),(1,1)]");
    fixed("box", "(1,1),(0.1,0)");
    fixed("path", "[(0,0),(1.1,1)]");
    fixed("polygon", "((0,0),(1,1),(0.7,0))");
    fixed("circle", "<(0,0),0.30000000000000004>");
    fixed("tsvector", "a:1A 'b c':2");
    fixed("tsquery", "a & !b:*");
    fixed("int4range", "[1,5]", "empty");
    fixed("int8range", "(,5)");
    fixed("numrange", "[1.0,1.00]");
    fixed("daterange", "[2020-01-02,infinity)");
    fixed("tsrange", "[2020-01-02 03:04,)");
    fixed("tstzrange", "[2020-01-02 03:04+05,)");
    fixed("int4multirange", "{[1,2),[5,9)}");
    fixed("tstzmultirange", "{[2020-01-02 03:04+05,)}");
    fixed("pg_lsn", "16/B374D848");
    fixed("pg_snapshot", "10:20:10,14");
    fixed("tid", "(1,2)");
    fixed("xid", "7");
    fixed("xid8", "18446744073709551615");
    fixed("cid", "7");
    fixed("regclass", "pg_class", "public.t");
    fixed("regtype", "public.mood", "int");
    fixed("regproc", "now");
    fixed("regconfig", "english");
    fixed("regnamespace", "public");
    fixed("regrole", "postgres");
    fixed("aclitem", "postgres=r/postgres");
    fixed("int2vector", "1 2");
    fixed("mixed", "(\"a\t\"\"\",0.30000000000000004,2020-01-02 03:04+05,zest,\\\\x00)", "(,,,,)");
  }

  List<String> types() {
    return List.copyOf(texts.keySet());
  }

  /** NULL one time in eight. */
  String value(String type) {
    return random.nextInt(8) == 0
        ? "NULL::" + type
        : Names.literal(texts.get(type).get()) + "::" + type;
  }

  String array(String type) {
    return random.nextInt(8) == 0
        ? "NULL"
        : IntStream.range(0, random.nextInt(3))
            .mapToObj(_ -> value(type))
            .collect(Collectors.joining(", ", "ARRAY[", "]::" + type + "[]"));
  }

  private void numbers() {
    texts.put("smallint", () -> pick("-32768", "32767", "" + (random.nextInt(200) - 100)));
    for (String type : List.of("integer", "smaller")) {
      texts.put(type, () -> "" + (random.nextInt() >> random.nextInt(32)));
    }
    texts.put("bigint", () -> "" + (random.nextLong() >> random.nextInt(64)));
    texts.put("oid", () -> Integer.toUnsignedString(random.nextInt()));
    texts.put(
        "numeric",
        () ->
            random.nextInt(4) == 0
                ? pick("NaN", "Infinity", "-Infinity", "1.0", "1.00", "1", "0.000", "1e300")
                : BigDecimal.valueOf(random.nextInt(), random.nextInt(30) - 10).toString());
    texts.put("real", () -> edgeOr("" + Float.intBitsToFloat(random.nextInt())));
    texts.put("float8", () -> edgeOr("" + Double.longBitsToDouble(random.nextLong())));

    fixed("money", "1234.56", "-0.01", "92233720368547758.07");
  }

  private void times() {
    texts.put("date", () -> moment(""));
    texts.put("timestamp", () -> moment(" " + clock()));
    texts.put("timestamptz", () -> moment(" " + clock() + pick("+00", "-07:30", "+13")));
    texts.put("time", () -> random.nextInt(9) == 0 ? "24:00:00" : clock());
    texts.put("timetz", () -> clock() + pick("+00", "-07:30"));
    texts.put("interval", () -> (random.nextInt(99) - 50) + " months -3 days +" + clock());
  }

  private String moment(String time) {
    if (random.nextInt(10) == 0) {
      return pick("infinity", "-infinity");
    }
    String year = pick("0001", "0002", "0999", "1883", "2024", "2024", "4700");
    boolean far = random.nextInt(8) == 0;
    return "%s-%02d-%02d%s%s"
        .formatted(
            far ? pick("9999", "10000", "200000") : year,
            1 + random.nextInt(2) * 11,
            1 + random.nextInt(2),
            time,
            !far && random.nextInt(4) == 0 ? " BC" : "");
  }

  private String clock() {
    return pick("00:00:00", "09:59:59", "23:00:01") + pick("", ".5", ".05", ".55", ".000001");
  }

  private String edgeOr(String value) {
    return random.nextInt(3) == 0 ? pick("NaN", "Infinity", "-Infinity", "-0", "0", "0.1") : value;
  }

  private String text() {
    return IntStream.range(0, random.nextInt(12))
        .mapToObj(_ -> CHARACTERS.get(random.nextInt(CHARACTERS.size())))
        .collect(Collectors.joining());
  }

  private String hex(int bytes) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    return HexFormat.of().formatHex(value);
  }

  private void fixed(String type, String... choices) {
    texts.put(type, () -> pick(choices));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
