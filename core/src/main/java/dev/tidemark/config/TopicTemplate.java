package dev.tidemark.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.model.table.TableName;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** A topic's name, with placeholders for the names of the pipeline and of a table. */
public record TopicTemplate(String text) {
  static final TopicTemplate PER_TABLE = new TopicTemplate("{name}.{schema}.{table}");
  static final TopicTemplate SHARED = new TopicTemplate("{name}.tables");

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(name|schema|table|root)}");
  private static final int MAX_LENGTH = 249;
  private static final int SUFFIX_LENGTH = 9;

  static TopicTemplate parse(Section section, String key, String pipeline) {
    TopicTemplate template = new TopicTemplate(section.required(key));
    String rest = PLACEHOLDER.matcher(template.text).replaceAll("x");
    if (!rest.matches("[A-Za-z0-9._-]{1,200}") || rest.matches("\\.+")) {
      throw section.invalid(
          key,
          "may have up to 200 letters, digits, dots, - and _, and the placeholders {name}, {schema}, {table} and {root}");
    }
    if (isReserved(pipeline, template.text.replace("{name}", pipeline))) {
      throw section.invalid(key, "names a topic that Tidemark or Kafka keeps for itself");
    }
    return template;
  }

  /** Whether it gives the table a topic that it gives no other table of the schema. */
  boolean singlesOut(TableName table, TableName root) {
    return text.contains("{table}") || (text.contains("{root}") && table.equals(root));
  }

  boolean namesRoot() {
    return text.contains("{root}");
  }

  /** The result may be too long for Kafka, or {@linkplain #isReserved reserved}. */
  String render(String pipeline, TableName table, TableName root) {
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(found ->
            switch (found.group(1)) {
              case "name" -> pipeline;
              case "schema" -> schema(table);
              case "table" -> escape(table.table());
              default -> schema(root) + "." + escape(root.table());
            });
  }

  static boolean isUsable(String pipeline, String topic) {
    return topic.length() <= MAX_LENGTH && !isReserved(pipeline, topic);
  }

  /** Kafka refuses two topics that differ only in dots and underscores. */
  public static String asKafkaSees(String topic) {
    return topic.replace('.', '_');
  }

  /**
   * Another name for a topic that cannot be had, alike for all with the same {@code owner}. It is
   * part of the catalog's stored format, as every node works suffixes out for itself.
   */
  public static String withSuffix(String topic, String owner, int attempt) {
    long hash = Hashing.xxh3_64(attempt).hashBytesToLong(owner.getBytes(UTF_8));
    return stem(topic) + "-" + HexFormat.of().toHexDigits((int) hash);
  }

  /** Whether a topic is the wanted one, or what {@link #withSuffix} makes of it. */
  public static boolean standsFor(String topic, String wanted) {
    return topic.equals(wanted) || topic.matches(Pattern.quote(stem(wanted)) + "-[0-9a-f]{8}");
  }

  private static String stem(String topic) {
    return topic.substring(0, Math.min(topic.length(), MAX_LENGTH - SUFFIX_LENGTH));
  }

  private static boolean isReserved(String pipeline, String topic) {
    return asKafkaSees(topic)
        .matches("__.*|" + Pattern.quote(pipeline) + "_(progress|schemas|early|_.*)");
  }

  /** It never begins with an underscore, so a default name cannot be that of an internal topic. */
  private static String schema(TableName table) {
    return escape(table.schema()).replaceFirst("^_|^$", "-5F");
  }

  private static String escape(String name) {
    StringBuilder escaped = new StringBuilder();
    for (byte next : name.getBytes(UTF_8)) {
      if (next > 0 && (Character.isLetterOrDigit(next) || next == '_' || next == '-')) {
        escaped.append((char) next);
      } else {
        escaped.append('-').append(HexFormat.of().withUpperCase().toHexDigits(next));
      }
    }
    return escaped.toString();
  }
}
