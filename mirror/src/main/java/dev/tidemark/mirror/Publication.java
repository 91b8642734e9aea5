package dev.tidemark.mirror;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
  private final KeptPartitions kept;
  private final List<Member> members;
  private final Map<String, Member> byName = new LinkedHashMap<>();

  private final Map<Name, RootChange> changes = new HashMap<>();

  private final Inheritance inheritance;

  private boolean movesTables;

  /** {@code rootsOfLive} is as {@link DroppedTables#rootsOfLive}. */
  Publication(
      Workshop shop,
      DroppedTables dropped,
      KeptPartitions kept,
      Set<String> rootsOfLive,
      List<Member> members) {
    this.shop = shop;
    this.dropped = dropped;
    this.members = members;
    this.kept = kept;
    members.forEach(member -> byName.put(member.table().name, member));
    inheritance = new Inheritance(shop, byName);
    movesTables = byName.keySet().stream().anyMatch(rootsOfLive::contains);
  }

  /** What an operator should know, once it has run. */
  List<String> news() {
    return kept.news();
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
    return movesTables
        || inheritance.hasWork()
        || members.stream()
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
    inheritance.part();
    for (Member member : members) {
      lastRootOf(member).ifPresent(root -> passReleasedNames(member.table(), root));
    }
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
      Optional<Layout> layout = member.layout();
      if (member.table().holdings.haveEndedLanes()) {
        keepEnded(member);
      }
      if (member.needsOnlyRows()) {
        StoredTable table = storedOf(member).orElseThrow();
        member.table().buffered().forEach(rows -> rows.removeFrom(table));
        member.table().buffered().forEach(rows -> rows.addTo(table));
        noteForItsRoot(member, member.table().holdings, Reshaping.none(table.storage().layout()));
      } else if (layout.isPresent()) {
        settle(member, layout.get());
      } else if (isStale(member)) {
        vacate(member);
      }
    }
    if (movesTables) {
      arrange();
    }
    inheritance.join();
  }

  private Optional<MirrorTable> lastRootOf(Member member) {
    return Optional.ofNullable(member.table().holdings.lastRoot())
        .map(root -> byName.get(root.toString()))
        .map(Member::table);
  }

  private void passReleasedNames(MirrorTable partition, MirrorTable root) {
    partition
        .holdings
        .releasedNames()
        .forEach((column, pos) -> {
          if (pos > root.holdings.releasedNames().getOrDefault(column, -1L)) {
            root.holdings = root.holdings.releasing(List.of(column), pos);
            changeOf(Name.parse(root.name)).releasedNames.add(column);
          }
        });
  }

  private RootChange changeOf(Name root) {
    return changes.computeIfAbsent(root, _ -> new RootChange());
  }

  private void keepEnded(Member member) {
    Name name = Name.parse(member.table().name);
    dropped.keepEnded(
        member.table(),
        member.layout().isPresent()
            || members.stream().anyMatch(other -> name.equals(other.root())),
        lastRootOf(member).map(root -> root.holdings.releasedNames()).orElse(Map.of()),
        kept);
  }

  private void settle(Member member, Layout layout) {
    Holdings holdings = member.table().holdings;
    for (LaneRows rows : holdings.lanes()) {
      if (rows.undescribed() != null) {
        throw new MirrorException(
            "a record of %1$s has the column %2$s, which the topic schemas does not describe; run tidemark resnapshot --fresh %1$s"
                .formatted(member.table().name, rows.undescribed()));
      }
    }
    if (holdings.storage() != null && !holdings.storage().layout().isOfATable()) {
      // A plain table has taken a root's name.
      release(holdings.storage().name());
    }
    Name name = Name.parse(member.table().name);
    Settlement done = Settlement.of(shop, holdings.storage(), holdings.lanes(), layout, name);
    done.ofColumns().ifPresent(reshaping -> noteForItsRoot(member, holdings, reshaping));
    List<LaneRows> lanes =
        IntStream.range(0, layout.lanes())
            .mapToObj(lane -> LaneRows.of(lane, layout, true))
            .toList();
    member.table().holdings = holdings.with(done.table().storage()).withLanes(lanes);
  }

  private void noteForItsRoot(Member member, Holdings before, Reshaping reshaping) {
    Storage storage = before.storage();
    if (storage != null && storage.parent() != null && storage.parent().equals(member.root())) {
      changeOf(storage.parent()).add(storage.layout(), reshaping);
    }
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
    Map<Name, Reshaping> proven = new HashMap<>();
    for (Member member : members) {
      if (member.isExact() && member.root() != null) {
        roots.putIfAbsent(member.root(), member.layout().orElseThrow());
      }
    }
    for (Member member : members) {
      Name name = Name.parse(member.table().name);
      if (member.layout().isEmpty()) {
        kept.dismissLive(name);
        Optional<Reshaping> known =
            storedOf(member)
                .filter(_ -> roots.containsKey(name))
                .flatMap(root ->
                    changeOf(name)
                        .proven(root.storage().layout(), requireNonNull(roots.get(name))));
        known.ifPresent(reshaping -> proven.put(name, reshaping));
        if (known.isEmpty() && !changeOf(name).releasedNames.isEmpty()) {
          // The root's columns may only seem the same.
          kept.releaseFrom(name, changeOf(name).releasedNames);
        }
        Optional.ofNullable(roots.get(name))
            .or(() -> kept.layoutUnder(name).filter(_ -> storedOf(member).isEmpty()))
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
        kept.hangUnder(
            storedOf(member).orElseThrow().storage(), Optional.ofNullable(proven.get(name)));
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
    Reshaping reshaping = changeOf(name).agreed().orElse(Reshaping.guessed(from, layout));
    if (reshaping.keepsAllOf(from) && from.hasColumnsOf(layout)) {
      return;
    }
    release(name);
    save(member, Ddl.reshape(present.get().unindexed(), reshaping, layout));
  }

  /** Takes every partition from the root. */
  private void release(Name root) {
    for (Member member : members) {
      if (root.equals(member.parent())) {
        save(member, Ddl.hang(storedOf(member).orElseThrow(), null));
      }
    }
    kept.releaseFrom(root, Set.of());
  }

  private Optional<StoredTable> storedOf(Member member) {
    return Optional.ofNullable(member.table().holdings.storage())
        .map(storage -> new StoredTable(shop, storage));
  }

  private static void save(Member member, StoredTable table) {
    member.table().holdings = member.table().holdings.with(table.storage());
  }
}
