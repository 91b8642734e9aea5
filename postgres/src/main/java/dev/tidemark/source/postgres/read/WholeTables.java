package dev.tidemark.source.postgres.read;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.TableException;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Reads many tables in one round trip. Each has a transaction or a savepoint of its own, so the
 * read holds one lock at a time and waits for none, and cannot take part in a deadlock with a
 * migration.
 */
public record WholeTables(Database database, Copier copier, Names names, SourceOptions options) {
  /** The token, the definition, and whether rows may be missed. */
  private static final int HEADER_COLUMNS = 3;

  /** As {@link dev.tidemark.source.Session#readWhole}. */
  public void read(List<Shape> shapes, Consumer<Slice> images, Consumer<Token> ends) {
    database.requireIdle();
    read(shapes, this::inOwnTransaction, images, ends);
  }

  /** The same, under the snapshot that is open on the connection. It may end that snapshot. */
  public void readInSnapshot(List<Shape> shapes, Consumer<Slice> images, Runnable ends) {
    read(shapes, this::inSavepoint, images, _ -> ends.run());
  }

  private void read(
      List<Shape> wanted,
      Function<Shape, String> statements,
      Consumer<Slice> images,
      Consumer<Token> ends) {
    // COPY takes no empty list of columns.
    List<Shape> shapes = wanted.stream().takeWhile(shape -> !shape.columns().isEmpty()).toList();
    List<Copier.Answer> answers = new ArrayList<>();
    for (Shape shape : shapes) {
      List<Token> token = new ArrayList<>(1);
      answers.add(
          new Copier.Answer(
              shape.name(), HEADER_COLUMNS, header -> token.add(admit(shape, header)), () -> {}));
      answers.add(
          new Copier.Answer(
              shape.name(), shape.columns().size(), images, () -> ends.accept(token.getFirst())));
    }
    boolean whole = false;
    try {
      String script = shapes.stream().map(statements).collect(Collectors.joining());
      whole = copier.run(script, answers).isEmpty();
    } catch (ShapeChangedException | TableException e) {
      // A read of that table alone finds the cause, and reports it.
    } finally {
      if (!whole) {
        PostgresSnapshot.rollBack(database);
      }
    }
  }

  /** LOCK takes no snapshot. One taken before the lock could see a rewritten table as empty. */
  private String inOwnTransaction(Shape shape) {
    return "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "
        + statements(shape, "false")
        + "COMMIT;";
  }

  /**
   * Here the lock comes after the snapshot. pg_class is seen as it was then, and the two functions
   * see it as it is now, so they differ if the table has been rewritten or replaced since.
   */
  private String inSavepoint(Shape shape) {
    String replaced =
        "(SELECT relfilenode FROM pg_class WHERE oid = %s) IS DISTINCT FROM pg_relation_filenode(to_regclass(format('%%I.%%I', %s, %s)))"
            .formatted(
                Long.toString(shape.relation()),
                Names.literal(shape.name().schema()),
                Names.literal(shape.name().table()));
    return "SAVEPOINT one; " + statements(shape, replaced) + "ROLLBACK TO one; RELEASE one;";
  }

  private String statements(Shape shape, String replaced) {
    String table = Names.quote(shape.name());
    return """
    LOCK TABLE ONLY %1$s IN ACCESS SHARE MODE NOWAIT; %6$s
    COPY (SELECT pg_current_snapshot(), %2$s(%3$s::oid), row_security_active(%3$s::oid) OR %5$s) TO STDOUT;
    %7$s
    %4$s;
    """
        .formatted(
            table,
            names.sql("@name@.describe"),
            Long.toString(shape.relation()),
            Copier.unplanned(shape),
            replaced,
            Snapshots.BEFORE_CATALOG,
            Snapshots.AFTER_CATALOG);
  }

  private Token admit(Shape shape, Slice header) {
    var cells = Image.values(header, HEADER_COLUMNS);
    String definition = cells.get(1);
    if (definition != null
        && "f".equals(cells.get(2))
        && Definition.parse(definition).describe(Set.copyOf(shape.omitted()), options)
            instanceof Description.Usable(Shape now)
        && Snapshots.readsAlike(now, shape)) {
      return Snapshots.parseToken(requireNonNull(cells.getFirst()));
    }
    throw new ShapeChangedException(shape.name());
  }
}
