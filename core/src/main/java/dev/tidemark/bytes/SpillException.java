package dev.tidemark.bytes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A passing failure of this node's own disk, which another node may not have. */
public final class SpillException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  SpillException(Path directory, IOException cause) {
    super("cannot spill to " + directory + ": " + cause.getMessage(), cause);
  }
}
