package dev.tidemark.mirror;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells one of the source's tables from all others, past and present.
 *
 * @param identity as {@link dev.tidemark.client.Schema#identity}
 * @param root null unless it is a partition
 */
record TableId(String name, String identity, @Nullable Name root) {
  private static final Pattern WITH_EPOCH = Pattern.compile("(\\d+)@(\\d+)");

  /** The source's id for it. */
  String relation() {
    Matcher parts = WITH_EPOCH.matcher(identity);
    return parts.matches() ? parts.group(1) : identity;
  }

  int epoch() {
    Matcher parts = WITH_EPOCH.matcher(identity);
    return parts.matches() ? Integer.parseInt(parts.group(2)) : 1;
  }

  /**
   * A restore from a dump brings a table back with another id. One from a backup keeps the id, and
   * may undo a rename.
   */
  boolean mayBe(TableId other) {
    return epoch() == other.epoch()
        ? identity.equals(other.identity)
        : name.equals(other.name)
            || (relation().equals(other.relation()) && Objects.equals(root, other.root));
  }
}
