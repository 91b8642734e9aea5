package dev.tidemark.mirror;

import dev.tidemark.client.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides, within one {@link Publication}, which kept tables stand under a root.
 *
 * <p>One does so only while the pipeline has taken its rows back for good, no other partition may
 * be that same one, and each of its columns is known to be one of the root's. In any doubt it
 * leaves the root for good, with all its values, and its row in {@code tidemark_mirror.dropped}
 * says why.
 */
final class KeptPartitions {
  private final Workshop shop;
  private final DroppedTables dropped;
  private final LivePartitions live;
  private final int epoch;

  /** Those that this publication has kept, or has taken from their root for a change of columns. */
  private final Map<Name, KeptColumns> columns = new HashMap<>();

  private final List<String> news = new ArrayList<>();

  KeptPartitions(Workshop shop, DroppedTables dropped, LivePartitions live, int epoch) {
    this.shop = shop;
    this.dropped = dropped;
    this.live = live;
    this.epoch = epoch;
  }

  /** A sentence for each table that has been left outside its root. */
  List<String> news() {
    return news;
  }

  /** For a table that has just been kept, and that {@link #hangUnder} is to give its root. */
  void admit(DroppedTables.Kept table, Change.Origin origin, KeptColumns known) {
    columns.put(table.storage().name(), known);
    boolean isWhole = origin == Change.Origin.DROPPED;
    if (!isWhole && table.id().epoch() != epoch) {
      leaveOutside(table, "it is from before a new epoch, and was not seen to be dropped");
      return;
    }
    for (DroppedTables.Kept other : dropped.earlierCopiesOf(table)) {
      if (!isWhole) {
        leaveOutside(table, "an earlier copy of the table stands there, and this may be partial");
        return;
      }
      leaveOutside(other, "the table came back, and has been kept again");
    }
  }

  /**
   * Takes them from the root, whose columns are about to change.
   *
   * @param doubtful as in {@link KeptColumns}
   */
  void releaseFrom(Name root, Set<String> doubtful) {
    for (DroppedTables.Kept table : dropped.under(root)) {
      if (table.storage().parent() != null) {
        columns.put(
            table.storage().name(),
            new KeptColumns(Reshaping.none(table.storage().layout()).names(), doubtful));
        dropped.save(Ddl.hang(new StoredTable(shop, table.storage()), null));
      }
    }
  }

  /** Takes out those that the source has again. */
  void dismissLive(Name root) {
    for (DroppedTables.Kept table : dropped.under(root)) {
      live.find(table.id())
          .ifPresent(
              same -> leaveOutside(table, "the source may have that same table as " + same.name()));
    }
  }

  /** That of the root's latest dropped partition. */
  Optional<Layout> layoutUnder(Name root) {
    return dropped.under(root).stream()
        .map(table -> table.storage().layout())
        .reduce((_, later) -> later);
  }

  /** {@code ofRoot} is as for {@link KeptColumns#toFit}. */
  void hangUnder(Storage root, Optional<Reshaping> ofRoot) {
    for (DroppedTables.Kept table : dropped.under(root.name())) {
      if (table.storage().parent() == null) {
        hang(table, root, ofRoot).ifPresent(why -> leaveOutside(table, why));
      }
    }
  }

  /** Returns why it cannot be done. */
  private Optional<String> hang(DroppedTables.Kept kept, Storage root, Optional<Reshaping> ofRoot) {
    StoredTable table = new StoredTable(shop, kept.storage());
    Layout own = kept.storage().layout();
    Layout to = root.layout().forKin(List.of(), own.lanes());
    Optional<Reshaping> reshaping =
        columns.getOrDefault(kept.storage().name(), KeptColumns.UNKNOWN).toFit(own, to, ofRoot);
    if (reshaping.isEmpty()) {
      return Optional.of("not all of its columns are known to be the root's");
    }
    Optional<MirrorException> refusal =
        shop.database()
            .attempt(
                () -> dropped.save(Ddl.hang(Ddl.reshape(table, reshaping.get(), to), root.name())));
    if (refusal.isPresent() && refusal.get().mayPass()) {
      throw refusal.get();
    }
    return refusal.map(why -> "it cannot take the root's columns: " + why.getMessage());
  }

  private void leaveOutside(DroppedTables.Kept table, String why) {
    String note = "outside " + table.id().root() + ", as " + why;
    dropped.save(Ddl.hang(new StoredTable(shop, table.storage()), null));
    dropped.forgetRoot(table, note);
    news.add("%s is kept as %s, %s.".formatted(table.id().name(), table.storage().name(), note));
  }
}
