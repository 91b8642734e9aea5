package dev.tidemark.mirror;

import java.util.Map;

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

  MirrorProgress after(Parcel parcel, Map<String, TableStatus> now) {
    return new MirrorProgress(
        true,
        parcel.cut() == null ? pos : parcel.cut().pos(),
        parcel.cut() == null ? sourceMicros : parcel.cut().commitMicros(),
        changes + parcel.changes().size(),
        now);
  }
}
