package dev.tidemark.store.log;

import java.time.Duration;

/** How much log can be read. Whichever limit is reached first applies. */
public record Retention(long bytes, Duration age) {
  private static final int FILES = 8;

  /** Age is judged by whole files, so a commit may outlive its age by an eighth. */
  long fileMillis() {
    return age.toMillis() / FILES;
  }

  long fileBytes() {
    return Math.clamp(bytes / FILES, 1 << 20, 64 << 20);
  }
}
