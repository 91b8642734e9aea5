package dev.tidemark.mirror;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Shows readers all that one of the {@link Groups} has had, at a cut where each member is ready.
 *
 * <p>A root is an empty table that its partitions inherit from, as their bounds are not known. They
 * leave it while their columns change, and are back in the same transaction.
 */
final class Publication {
  private final Workshop shop;
  private final DroppedTables dropped;
  private final List<Member> members;

  /** The partitions whose columns may have changed, by the root that they had. */
  private final Map<Name, Settlement> examples = new HashMap<>();

  private boolean movesTables;

  Publication(Workshop shop, DroppedTables dropped, List<Member> members) {
    this.shop = shop;
    this.dropped = dropped;
    this.members = members;
  }

  /** Call it first, as the rest may be undone. */
  void storeWhatCannotBeAppliedFromMemory() {
    for (Member member : members) {
      MirrorTable table = member.table();
      if (!member.needsOnlyRows()
          || table.buffered().stream().anyMatch(BufferedRows::removesABlob)) {
        table.store();
      }
    }
  }

  boolean hasWork() {
    return members.stream()
        .anyMatch(member -> !member.table().buffered().isEmpty() || isStale(member));
  }

  /** Whether its table needs more than the rows in memory. */
  private boolean isStale(Member member) {
    if (member.isLeftOut()) {
      return false;
    }
    if (member.layout().isPresent()) {
      return !member.needsOnlyRows()
          || (member.isExact() && !Objects.equals(member.parent(), member.root()));
    }
    Storage storage = member.table().holdings.storage();
    return !member.table().holdings.lanes().isEmpty()
        || (storage != null && storage.layout().isOfATable());
  }

  void run() {
    for (Member member : members) {
      if (member.isLeftOut()) {
        continue;
      }
      movesTables |= isStale(member);
      if (member.table().holdings.lanes().stream()
          .anyMatch(rows -> rows.stored() && rows.end() == null)) {
        // The stored table goes on, and only some of its lanes were copied again.
        member.table().discard(rows -> rows.stored() && rows.end() != null);
      }
      member.table().holdings = dropped.keepEnded(member.table().name, member.table().holdings);
      Optional<Layout> layout = member.layout();
      if (member.needsOnlyRows()) {
        StoredTable table = storedOf(member).orElseThrow();
        member.table().buffered().forEach(rows -> rows.removeFrom(table));
        member.table().buffered().forEach(rows -> rows.addTo(table));
      } else if (layout.isPresent()) {
        settle(member, layout.get());
      } else if (isStale(member)) {
        vacate(member);
      }
    }
    if (movesTables) {
      arrange();
    }
  }

  private void settle(Member member, Layout layout) {
    Holdings holdings = member.table().holdings;
    Name parent = member.parent();
    if (holdings.storage() != null && !holdings.storage().layout().isOfATable()) {
      // A plain table has taken a root's name.
      release(holdings.storage().name());
    }
    Name name = Name.parse(member.table().name);
    Settlement done = Settlement.of(shop, holdings.storage(), holdings.lanes(), layout, name);
    if (parent != null && parent.equals(member.root())) {
      examples.putIfAbsent(parent, done);
    }
    List<LaneRows> lanes =
        IntStream.range(0, layout.lanes())
            .mapToObj(lane -> LaneRows.of(lane, layout, true))
            .toList();
    member.table().holdings = holdings.with(done.table().storage()).withLanes(lanes);
  }

  /** Leaves an empty table with no identity, which may yet serve as a root. */
  private void vacate(Member member) {
    StoredTable table = Ddl.hang(storedOf(member).orElseThrow(), null);
    table.emptyAllBut(List.of());
    Layout layout = table.storage().layout();
    save(member, table.with(table.storage().with(layout.forKin(layout.key(), layout.lanes()))));
  }

  /** Makes the roots, gives each its partitions, and drops the tables that are of no more use. */
  private void arrange() {
    Map<Name, Layout> roots = new LinkedHashMap<>();
    for (Member member : members) {
      if (member.isExact() && member.root() != null) {
        roots.putIfAbsent(member.root(), member.layout().orElseThrow());
      }
    }
    for (Member member : members) {
      Name name = Name.parse(member.table().name);
      if (member.layout().isEmpty()) {
        Optional.ofNullable(roots.get(name))
            .or(() -> dropped.layoutUnder(name).filter(_ -> storedOf(member).isEmpty()))
            .ifPresent(leaf -> makeRoot(member, name, leaf));
      } else if (roots.containsKey(name)) {
        throw new MirrorException(
            name + " has rows of a table that is no longer captured; drop it in the target");
      }
    }
    for (Member member : members) {
      if (member.isExact()) {
        save(member, Ddl.hang(storedOf(member).orElseThrow(), member.root()));
      }
    }
    for (Member member : members) {
      if (member.layout().isEmpty() && storedOf(member).isPresent()) {
        Name name = Name.parse(member.table().name);
        dropped.hangUnder(storedOf(member).orElseThrow().storage());
        if (!roots.containsKey(name) && Ddl.drop(storedOf(member).orElseThrow())) {
          member.table().holdings = member.table().holdings.with(null);
        }
      }
    }
  }

  private void makeRoot(Member member, Name name, Layout leaf) {
    Layout layout = leaf.forKin(List.of(), 1);
    Optional<StoredTable> present = storedOf(member);
    if (present.isEmpty()) {
      Settlement.requireFree(shop.database(), name);
      save(member, Ddl.rename(StoredTable.createHidden(shop, name.schema(), layout), name));
      return;
    }
    Layout from = present.get().storage().layout();
    Settlement example = examples.get(name);
    Reshaping reshaping =
        example == null ? Reshaping.guessed(from, layout) : example.forKin(from, layout);
    if (reshaping.keepsAllOf(from) && from.hasColumnsOf(layout)) {
      return;
    }
    release(name);
    save(member, Ddl.reshape(present.get().unindexed(), reshaping, layout));
    if (example != null) {
      dropped.reshapeUnder(name, example);
    }
  }

  /** Takes every partition from the root. */
  private void release(Name root) {
    for (Member member : members) {
      if (root.equals(member.parent())) {
        save(member, Ddl.hang(storedOf(member).orElseThrow(), null));
      }
    }
    dropped.releaseFrom(root);
  }

  private Optional<StoredTable> storedOf(Member member) {
    return Optional.ofNullable(member.table().holdings.storage())
        .map(storage -> new StoredTable(shop, storage));
  }

  private static void save(Member member, StoredTable table) {
    member.table().holdings = member.table().holdings.with(table.storage());
  }
}
