package dev.tidemark.source.postgres.read;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.blob.LargeRow;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.RowSink;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.TableException;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.ServerErrors;
import dev.tidemark.source.postgres.connection.Watchdog;
import dev.tidemark.source.postgres.connection.Wire;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs COPY and gives its rows as images. */
public final class Copier {
  /** An answer of this size is likely to go on, and is then fetched in bulk. */
  private static final int STREAM_BYTES = 64 << 10;

  private static final long PAUSE_MICROS = 1_000;

  private final Database database;
  private final Wire wire;
  private final Watchdog watchdog;
  private final SourceOptions options;
  private long copiedBytes;

  public Copier(Database database, Watchdog watchdog, SourceOptions options) {
    this.options = options;
    this.watchdog = watchdog;
    this.database = database;
    wire = database.wire();
    wire.waitWhile(watchdog.backend());
    wire.pauseBy(() -> copiedBytes > STREAM_BYTES ? PAUSE_MICROS : 0);
  }

  /** What to do with the rows of one COPY, and after the last of them. */
  record Answer(TableName table, int columns, Consumer<Slice> images, Runnable end) {}

  /** The statement that reads a whole table. It plans nothing, and refuses a view. */
  static String unplanned(Shape shape) {
    return shape.columns().stream()
        .map(column -> Names.quote(column.name()))
        .collect(
            Collectors.joining(", ", "COPY " + Names.quote(shape.name()) + " (", ") TO STDOUT"));
  }

  void copyWhole(Shape shape, Consumer<Slice> images) {
    runOne(unplanned(shape), shape.name(), shape.columns().size(), images);
  }

  void copy(String query, TableName table, int columns, Consumer<Slice> images) {
    runOne("COPY (" + query + ") TO STDOUT", table, columns, images);
  }

  private void runOne(String script, TableName table, int columns, Consumer<Slice> images) {
    Answer answer = new Answer(table, columns, images, () -> {});
    SourceException error = run(script, List.of(answer)).orElse(null);
    if (error != null) {
      RuntimeException blamed = blame(error, table);
      if (blamed instanceof SourceException) {
        database.close();
      }
      throw blamed;
    }
  }

  /** The script has one COPY for each answer. Returns the error at which the server gave it up. */
  Optional<SourceException> run(String script, List<Answer> answers) {
    watchdog.ensure();
    wire.sendQuery(script);
    try {
      SourceException error = null;
      for (int index = 0; error == null && index < answers.size(); index++) {
        error = receive(answers.get(index));
      }
      try {
        wire.awaitReady();
      } catch (SourceException e) {
        // A server that ends a connection sends its reason first, and that says more than the
        // broken socket.
        throw error == null ? e : error;
      }
      return Optional.ofNullable(error);
    } catch (SourceException e) {
      database.close();
      throw e;
    } catch (RuntimeException e) {
      abandon();
      throw e;
    } finally {
      copiedBytes = 0;
    }
  }

  private @Nullable SourceException receive(Answer answer) {
    CopyText text = new CopyText(answer.columns());
    for (int type = wire.next(); type != 'c'; type = wire.next()) {
      if (type == 'd') {
        int length = wire.bodyBytesLeft();
        answer
            .images()
            .accept(
                length < LongLine.LEAST_BYTES ? text.image(wire.read(length)) : largeImage(answer));
        copiedBytes += length;
      } else if (type == 'E') {
        return wire.readError();
      }
    }
    answer.end().run();
    return null;
  }

  private Slice largeImage(Answer answer) {
    try (LargeRow row = new LargeRow(options.spillDirectory(), Slice.utf8(""))) {
      RowSink sink = RowSink.of(answer.images());
      LongLine.read(wire, row, sink::readAhead);
      return row.image(
          answer.table(), options.blobs().andThen(piece -> sink.stored(piece.bytes().length())));
    }
  }

  private static RuntimeException blame(SourceException error, TableName table) {
    if (ServerErrors.isBadText(error)) {
      return new TableException(CaptureProblems.badText(table).sentence());
    }
    if (ServerErrors.isTooLarge(error)) {
      return new TableException(CaptureProblems.rowTooLarge(table).sentence());
    }
    return ServerErrors.isCausedByData(error)
        ? new TableException(
            CaptureProblems.unprintable(table, ServerErrors.state(error)).sentence())
        : error;
  }

  /** Leaves the connection fit for the mark that reports why the read stopped. */
  private void abandon() {
    try {
      wire.interrupt();
    } catch (SourceException broken) {
      database.close();
    }
  }
}
