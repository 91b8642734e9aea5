package dev.tidemark.source.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.model.table.TableName;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a pipeline's objects and connections are called in the server, and how other names are
 * quoted.
 *
 * @param object the name of the schema, the main publication and the slot; it never needs quotes
 */
public record Names(String object) {
  /** How many spare publications the set-up makes; see spares.sql. */
  public static final int SPARE_PUBLICATIONS = 32;

  /** SQL that yields what follows an {@link #object} in each of its publications' names. */
  public static final String PUBLICATION_SUFFIXES =
      "(SELECT '$' || nullif(n, 0) AS suffix FROM generate_series(0, "
          + SPARE_PUBLICATIONS
          + ") n) suffixes";

  /**
   * SQL for the rows of {@code pg_publication} without any pipeline's single-table publications.
   * Those may be many, so two ranges of its index pass over them.
   */
  public static final String SHARED_PUBLICATIONS =
      "(SELECT * FROM pg_publication WHERE pubname < 'tidemark$'"
          + " UNION ALL SELECT * FROM pg_publication WHERE pubname >= 'tidemark&')";

  /** Leaves room for a suffix within PostgreSQL's 63 bytes. */
  private static final int PIPELINE_CHARACTERS = 30;

  private static final int NAME_BYTES = 63;

  public static Names of(String pipeline) {
    String plain = pipeline.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9_]", "_");
    return new Names("tidemark_" + fit(pipeline, plain, PIPELINE_CHARACTERS));
  }

  /** The publications that the set-up makes, with commas. No pipeline's object has a {@code $}. */
  public String publications() {
    return IntStream.rangeClosed(1, SPARE_PUBLICATIONS)
        .mapToObj(number -> ", " + spare(number))
        .collect(Collectors.joining("", object, ""));
  }

  /**
   * A query for the names of the spares that migrations have added; see spares.sql.
   *
   * @param object an expression for the pipeline's {@link #object}
   */
  public static String addedSpares(String object) {
    return ("SELECT proname FROM pg_proc WHERE proname > (%1$s || '$x')::name"
            + " AND proname < (%1$s || '$y')::name AND pronamespace = to_regnamespace(%1$s)")
        .formatted(object);
  }

  /** How the names of its single-table publications begin; see singles.sql. */
  public String singles() {
    return "tidemark$%08x$".formatted(Hashing.xxh3_64().hashCharsToInt(object));
  }

  /** They count from 1. */
  public String spare(int number) {
    return object + "$" + number;
  }

  /** How the {@code application_name} of each of this pipeline's connections begins. */
  public String applicationPrefix() {
    return object + " ";
  }

  public String application(String owner) {
    String printable = owner.replaceAll("[^ -~]", "_");
    return applicationPrefix() + fit(owner, printable, NAME_BYTES - applicationPrefix().length());
  }

  /** Puts the pipeline's names into a statement. Users' text must be added afterwards. */
  public String sql(String template) {
    String own = "('{@publications@}'::name[] || ARRAY(%s))".formatted(addedSpares("'@name@'"));
    return template
        .replace("@own_publications@", own)
        .replace("@publications@", publications())
        .replace("@shared_publications@", SHARED_PUBLICATIONS)
        .replace("@singles@", singles())
        .replace("@name@", object);
  }

  /** A file of SQL that lies beside this class. */
  public static String resource(Class<?> neighbour, String name) {
    try (InputStream file = requireNonNull(neighbour.getResourceAsStream(name))) {
      return new String(file.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Control characters are escaped, so that a name cannot end a comment in a printed script. */
  public static String quote(String identifier) {
    String quoted = '"' + identifier.replace("\"", "\"\"") + '"';
    if (identifier.chars().noneMatch(Character::isISOControl)) {
      return quoted;
    }
    StringBuilder escaped = new StringBuilder("U&");
    for (int index = 0; index < quoted.length(); index++) {
      char next = quoted.charAt(index);
      boolean plain = next != '\\' && !Character.isISOControl(next);
      escaped.append(plain ? String.valueOf(next) : "\\%04X".formatted((int) next));
    }
    return escaped.toString();
  }

  public static String quote(TableName name) {
    return quote(name.schema()) + "." + quote(name.table());
  }

  /** For statements that take no parameters, such as COPY. */
  public static String literal(String value) {
    return "E'" + value.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Adds a hash wherever something is lost, so that different names stay different. */
  private static String fit(String original, String cleaned, int room) {
    if (cleaned.equals(original) && cleaned.length() <= room) {
      return cleaned;
    }
    String hash = "_%08x".formatted(Hashing.xxh3_64().hashCharsToInt(original));
    return cleaned.substring(0, Math.min(cleaned.length(), room - hash.length())) + hash;
  }
}
