package dev.tidemark.mirror;

import dev.tidemark.client.Cut;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a mirror stands, as of its last commit.
 *
 * @param active false while it waits for the target, or for another mirror to stop
 * @param sourceMicros the source's time at the last cut that this process has committed, or zero
 * @param changes how many this process has committed, copied rows included
 */
public record MirrorProgress(
    boolean active, long pos, long sourceMicros, long changes, Map<String, TableStatus> tables) {
  static final MirrorProgress NONE = new MirrorProgress(false, 0, 0, 0, Map.of());

  MirrorProgress withActive(boolean now) {
    return new MirrorProgress(now, pos, sourceMicros, changes, tables);
  }

  MirrorProgress after(long moreChanges, @Nullable Cut cut, Map<String, TableStatus> now) {
    return new MirrorProgress(
        true,
        cut == null ? pos : cut.pos(),
        cut == null ? sourceMicros : cut.commitMicros(),
        changes + moreChanges,
        now);
  }
}
