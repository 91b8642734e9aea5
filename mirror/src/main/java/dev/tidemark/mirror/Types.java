package dev.tidemark.mirror;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Chooses the target's type for each of the source's. That is the same type if it is built in, or
 * comes from an extension that the target has. Any other of that name might not take every value.
 */
final class Types {
  private static final Pattern PLAIN =
      Pattern.compile(
          "(?<name>\"char\"|\"bit\"|(?<schema>\\w+\\.)?\\w[\\w ]*)"
              + "(\\([\\w,-]+\\))?(?<zone> with(out)? time zone)?(\\[])?");

  private static final Pattern HASHABLE =
      Pattern.compile(
          "(smallint|integer|bigint|numeric|real|double precision|boolean|text|character|bpchar"
              + "|bytea|uuid|date|time|timestamp|interval|inet|cidr|jsonb|oid)([ (\\[].*)?");

  private final Database database;
  private final Map<String, String> chosen = new HashMap<>();

  Types(Database database) {
    this.database = database;
  }

  String of(String sourceType) {
    return chosen.computeIfAbsent(
        sourceType, type -> isKnown(type) ? type : type.endsWith("[]") ? "text[]" : "text");
  }

  /**
   * A {@code regclass} and its like name objects that only the source has, and {@code xml} does not
   * read back all that it prints.
   */
  private boolean isKnown(String type) {
    Matcher parts = PLAIN.matcher(type);
    return parts.matches()
        && !type.startsWith("reg")
        && !type.startsWith("aclitem")
        && !parts.group("name").equals("xml")
        && database.holds(
            """
            EXISTS (SELECT FROM pg_type t WHERE oid = to_regtype(?) AND typtype <> 'c'
              AND (typnamespace = 'pg_catalog'::regnamespace OR EXISTS (
                SELECT FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = t.oid
                  AND deptype = 'e')))
            """,
            parts.group("name"));
  }

  /** The operator that an index on this type serves. An extension has it in its own schema. */
  static String equality(String type) {
    Matcher parts = PLAIN.matcher(type);
    return parts.matches() && parts.group("schema") != null && !type.endsWith("[]")
        ? "OPERATOR(" + parts.group("schema") + "=)"
        : "=";
  }

  /** The value in a form that PostgreSQL can hash for an index. */
  static String hashable(String expression, String type) {
    if (HASHABLE.matcher(type).matches()) {
      return expression;
    }
    return type.equals("json")
        ? expression + "::text"
        : "tidemark_mirror.text_of(" + expression + ")";
  }

  /**
   * The type to cast a value to before it is stored. An explicit cast would cut a string that is
   * too long, where the column refuses it.
   */
  static String uncut(String type) {
    return type.replaceFirst("^(character varying|bit varying)\\(\\d+\\)", "$1")
        .replaceFirst("^character\\(\\d+\\)", "bpchar")
        .replaceFirst("^bit\\(\\d+\\)", "\"bit\"");
  }

  /** Whether values pass from one to the other with no need to be printed and read. */
  static boolean differOnlyInLimit(String one, String other) {
    return unlimited(one).equals(unlimited(other));
  }

  private static String unlimited(String type) {
    return type.replaceFirst("\\(.*\\)", "").replaceFirst("^character varying$", "text");
  }
}
