package dev.tidemark.source.postgres.read;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import org.jspecify.annotations.Nullable;

/**
 * Whether the next read of a table may plan queries on it. planning.sql says how that stays true.
 *
 * @param code another role's code that planning could run; null if there is none
 * @param hold a statement that keeps such code away until the read ends
 * @param confirm a condition that fails if some may have come before that
 */
public record Clearance(@Nullable String code, String hold, String confirm) {
  /** Only the primary knows of DDL that has yet to commit. */
  public static Clearance ask(Database primary, Names names, Shape shape) {
    primary.requireIdle();
    return primary.row(
        names.sql("SELECT namespace, stamp, code FROM @name@.clearance(?::oid, current_user)"),
        row ->
            row.getString(3) != null
                ? new Clearance(row.getString(3), "", "true")
                : granted(names, shape, row.getLong(1), row.getLong(2)),
        shape.relation());
  }

  private static Clearance granted(Names names, Shape shape, long namespace, long stamp) {
    return new Clearance(
        null,
        names.sql("SELECT @name@.keep_code_out(%s, %s);").formatted(shape.relation(), namespace),
        names
            .sql("@name@.confirm_clearance(%s, %s, '%s')")
            .formatted(Names.literal(shape.name().schema()), namespace, stamp));
  }
}
