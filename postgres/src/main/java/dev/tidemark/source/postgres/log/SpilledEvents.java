package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import dev.tidemark.source.SourceException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of a transaction that is on disk. Its file exists only while it holds something. */
final class SpilledEvents implements AutoCloseable {
  private final Path directory;

  /** Volatile because another thread may close the tail. */
  private volatile @Nullable SpillFile file;

  SpilledEvents(Path directory) {
    this.directory = directory;
  }

  void append(Slice block) {
    if (block.length() == 0) {
      return;
    }
    try {
      SpillFile target = file;
      if (target == null) {
        target = new SpillFile(directory);
        file = target;
      }
      target.append(block);
    } catch (UncheckedIOException e) {
      throw failure(e);
    }
  }

  /** Gives the blocks in order, and forgets them. */
  void drain(Consumer<Slice> consumer) {
    SpillFile source = file;
    if (source == null) {
      return;
    }
    try (source) {
      for (SpillFile.Blocks blocks = source.blocksFrom(0); blocks.hasNext(); ) {
        consumer.accept(blocks.next());
      }
      file = null;
    } catch (UncheckedIOException e) {
      throw failure(e);
    }
  }

  /** Later calls fail, so that a transaction is never delivered without its spilled part. */
  @Override
  public void close() {
    SpillFile open = file;
    if (open != null) {
      open.close();
    }
  }

  private static SourceException failure(UncheckedIOException cause) {
    return new SourceException("cannot keep a large transaction: " + cause.getMessage(), cause);
  }
}
