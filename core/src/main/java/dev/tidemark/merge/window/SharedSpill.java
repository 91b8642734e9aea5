package dev.tidemark.merge.window;

import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import java.nio.file.Path;

/** A spill file that several window buffers use. It goes when the last of them lets go. */
final class SharedSpill {
  private final SpillFile file;
  private int users = 1;

  SharedSpill(Path directory) {
    file = new SpillFile(directory);
  }

  long size() {
    return file.size();
  }

  void append(Slice block) {
    file.append(block);
  }

  Slice blockAt(long offset) {
    return file.blocksFrom(offset).next();
  }

  SharedSpill share() {
    users++;
    return this;
  }

  void release() {
    if (--users == 0) {
      file.close();
    }
  }
}
