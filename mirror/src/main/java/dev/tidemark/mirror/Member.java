package dev.tidemark.mirror;

import dev.tidemark.client.TablePosition;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One name of the mirror at a cut.
 *
 * @param position null if the cut does not list it, as for a root
 * @param root the one that it belongs under, if the mirror has that
 * @param ancestors the tables of the mirror that it is to inherit from, if it is no partition
 */
record Member(
    MirrorTable table,
    @Nullable TablePosition position,
    @Nullable Name root,
    List<Name> ancestors) {

  boolean isExact() {
    return position != null && position.exact() && position.schema().isPresent();
  }

  /** Whether the pipeline has no table of this name. */
  boolean isGone() {
    return position == null
        || position.state() == TablePosition.State.RETIRED
        || position.state() == TablePosition.State.ABSENT;
  }

  /** Whether the mirror is no longer asked for it. It then stays as it is, in case it is again. */
  boolean isLeftOut() {
    Storage storage = table.holdings.storage();
    return position == null
        && (storage == null ? !table.holdings.lanes().isEmpty() : storage.layout().isOfATable());
  }

  /** Whether its changes so far add up to something that readers may see. */
  boolean isReady() {
    return isExact() || isGone();
  }

  /** What its table is to look like; empty if it is to have no rows, and need not exist. */
  Optional<Layout> layout() {
    if (position != null && isExact()) {
      return position.schema().map(table::layoutOf);
    }
    if (isLeftOut() && table.holdings.storage() != null) {
      return Optional.ofNullable(table.holdings.storage()).map(Storage::layout);
    }
    return table.holdings.lanes().stream()
        .filter(rows -> rows.end() == null)
        .map(LaneRows::layout)
        .reduce((_, later) -> later);
  }

  /** Whether rows are all that its table lacks, and those are in memory. */
  boolean needsOnlyRows() {
    Storage storage = table.holdings.storage();
    return storage != null
        && table.holdings.areAllVisible()
        && layout().filter(storage.layout()::equals).isPresent();
  }

  @Nullable Name parent() {
    Storage storage = table.holdings.storage();
    return storage == null ? null : storage.parent();
  }
}
