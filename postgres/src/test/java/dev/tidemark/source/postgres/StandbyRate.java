package dev.tidemark.source.postgres;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.MarkKey;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * Times reads alone, with no Kafka behind them. Each reader takes random chunks of the largest
 * table, each under its own snapshot and between two marks. The pipeline must have been set up, and
 * its nodes stopped.
 *
 * <p>Arguments: pipeline, readers, seconds, the primary's URL, and those of any standbys.
 */
final class StandbyRate {
  private static final long CHUNK_PAGES = 512;

  private final LongAdder rows = new LongAdder();
  private final LongAdder bytes = new LongAdder();

  private StandbyRate() {}

  public static void main(String[] arguments) {
    Source source =
        new PostgresSource(
            new SourceOptions(
                arguments[3],
                List.of(arguments).subList(4, arguments.length),
                arguments[0],
                _ -> true,
                Set.of(),
                Path.of("."),
                OptionalInt.of(100),
                Fixtures.noGates(),
                (_, _, _) -> Optional.empty(),
                new SourceOptions.Patterns(List.of("*"), List.of()),
                () -> MarkKey.OF_THIS_PROCESS,
                _ -> {}));
    Shape shape;
    try (Session session = source.connect("rate")) {
      Session.Listing largest =
          session.list().stream()
              .max(Comparator.comparingLong(Session.Listing::bytes))
              .orElseThrow();
      shape = session.shapes(List.of(largest.relation())).getFirst();
    }
    StandbyRate rate = new StandbyRate();
    long startNanos = System.nanoTime();
    long endNanos = startNanos + Duration.ofSeconds(Long.parseLong(arguments[2])).toNanos();
    List<CompletableFuture<Void>> readers = new ArrayList<>();
    while (readers.size() < Integer.parseInt(arguments[1])) {
      readers.add(
          CompletableFuture.runAsync(
              () -> rate.read(source, shape, endNanos), task -> Thread.ofPlatform().start(task)));
    }
    readers.forEach(CompletableFuture::join);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%d rows, %.0f rows/s, %.0f MB/s %s%n",
        rate.rows.sum(),
        rate.rows.sum() / seconds,
        rate.bytes.sum() / seconds / 1e6,
        source.warning().orElse(""));
  }

  private void read(Source source, Shape shape, long endNanos) {
    try (Session session = source.connect("rate")) {
      while (System.nanoTime() - endNanos < 0) {
        session.mark(List.of(new byte[100]));
        try (Snapshot snapshot = session.snapshot(shape)) {
          long extent = snapshot.extent();
          int pieces = (int) Math.ceilDiv(extent, CHUNK_PAGES);
          snapshot.readPiece(
              extent,
              ThreadLocalRandom.current().nextInt(pieces),
              pieces,
              image -> {
                rows.increment();
                bytes.add(image.length());
              });
        }
        session.mark(List.of(new byte[100]));
      }
    }
  }
}
