package dev.tidemark.mirror;

import dev.tidemark.client.Bookmark;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Root;
import dev.tidemark.client.TablePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores parcels, and commits at each bookmark. After any exception, only a new one can go on. */
final class Applier {
  /** A group that the target refuses takes at most a fifth of the time. */
  private static final int REST_PER_TRY = 4;

  /** Each takes about five of the target's locks, of which it has some 7,000 by default. */
  private static final int NEW_TABLES_PER_CUT = 400;

  private static final Duration LEAST_REST = Duration.ofSeconds(1);

  /** What a cut has done for one of the {@link Groups}. */
  private sealed interface Outcome {
    record Shown() implements Outcome {}

    record Waiting() implements Outcome {}

    record Refused(String why) implements Outcome {}
  }

  private final MirrorOptions options;
  private final Workshop shop;
  private final DroppedTables dropped;
  private final Consumer<String> log;
  private final Map<String, MirrorTable> tables = new TreeMap<>();
  private final Map<String, Records.Saved> saved = new HashMap<>();
  private long lastCut;
  private long newTables;
  private boolean hasUncommitted;

  Applier(MirrorOptions options, Workshop shop, Consumer<String> log) {
    this.options = options;
    this.shop = shop;
    this.log = log;
    dropped = new DroppedTables(shop);
    shop.records().takeOver();
    lastCut = shop.records().pos();
    for (Records.Saved table : shop.records().tables()) {
      saved.put(table.name(), table);
      tables.put(
          table.name(), new MirrorTable(shop, table.name(), table.holdings(), table.status()));
    }
    shop.records().select(options.tables());
    do {
      shop.records().lost().forEach(this::startOver);
    } while (!commit());
  }

  /** Those that it has under the roots that it is asked for by name. */
  Set<String> partitions() {
    return tables.values().stream()
        .filter(table -> options.tables().contains(String.valueOf(table.holdings.lastRoot())))
        .map(table -> table.name)
        .collect(Collectors.toSet());
  }

  Map<String, TableStatus> statuses() {
    Map<String, TableStatus> all = new TreeMap<>();
    tables.forEach((name, table) -> all.put(name, table.status));
    return all;
  }

  /**
   * Returns false, having committed nothing, if someone has dropped or renamed a table. The second
   * look is under the locks of all that was written, so it was written to the mirror's own tables.
   */
  boolean apply(Parcel parcel) {
    if (!hasUncommitted && !shop.records().lost().isEmpty()) {
      return false;
    }
    parcel.changes().forEach(this::take);
    Bookmark bookmark = parcel.bookmark();
    hasUncommitted = bookmark == null;
    if (bookmark == null) {
      return true;
    }
    Cut cut = parcel.cut();
    if (cut != null) {
      List<Member> members = members(cut);
      boolean mayLackPartitions = members.stream().anyMatch(Applier::isUnknown);
      LivePartitions live = LivePartitions.at(cut);
      Set<String> rootsOfLive = dropped.rootsOfLive(live);
      newTables = 0;
      for (List<Member> group : Groups.of(members)) {
        note(
            group,
            publish(
                group,
                mayLackPartitions,
                () ->
                    new Publication(
                        shop,
                        dropped,
                        new KeptPartitions(shop, dropped, live, cut.epoch()),
                        rootsOfLive,
                        group)));
      }
      lastCut = cut.pos();
    }
    tables.values().forEach(MirrorTable::store);
    shop.records().save(bookmark, cut);
    return commit();
  }

  /** The target ends a connection that is silent for long. */
  void showLife() {
    shop.database().run("SELECT 1");
    if (!hasUncommitted) {
      shop.database().commit();
    }
  }

  private void take(Change change) {
    switch (change.op()) {
      case READ, INSERT, UPDATE, DELETE -> table(change.table()).take(change);
      case ALTER -> table(change.table()).alter(change);
      case TRUNCATE ->
          table(change.table())
              .truncate(change, options.keepsDropped() && change.origin() != Change.Origin.SOURCE);
      case LIVE -> discardFormerCopies(change.schema().identity());
    }
  }

  private void discardFormerCopies(String identity) {
    for (MirrorTable table : tables.values()) {
      table.discard(rows ->
          rows.end() != null
              && rows.end().origin() == Change.Origin.RECOPY
              && rows.layout().identity().equals(identity));
    }
    dropped.discardFormerCopies(identity);
  }

  private MirrorTable table(String name) {
    MirrorTable table = tables.get(name);
    if (table == null) {
      table = new MirrorTable(shop, name, Holdings.NONE, TableStatus.NEW);
      tables.put(name, table);
    }
    return table;
  }

  /** Every name that the cut or the mirror has, and their roots. */
  private List<Member> members(Cut cut) {
    Map<String, Name> roots = new HashMap<>();
    cut.tables()
        .forEach((name, position) -> {
          boolean retired = position.state() == TablePosition.State.RETIRED;
          if (!retired || tables.containsKey(name)) {
            MirrorTable table = table(name);
            table.holdings = table.holdings.under(selected(position.lastRoot()).orElse(null));
            selected(position.root())
                .filter(_ -> !retired)
                .ifPresent(root -> roots.put(name, root));
          }
        });
    roots.values().forEach(root -> table(root.toString()));
    for (MirrorTable table : List.copyOf(tables.values())) {
      if (!options.keepsDropped()) {
        table.discard(rows -> rows.end() != null);
      }
      Name root = table.holdings.lastRoot();
      if (root != null && table.holdings.haveEndedLanes()) {
        table(root.toString());
      }
    }
    Map<String, List<Name>> ancestors = Inheritance.ancestorsAt(cut);
    List<Member> members = new ArrayList<>();
    tables.forEach((name, table) ->
        members.add(
            new Member(
                table,
                positionOf(table, cut),
                roots.get(name),
                ancestors.getOrDefault(name, List.of()))));
    return members;
  }

  /** No cut lists a table that a restored Kafka has forgotten, but its rows are taken back. */
  private @Nullable TablePosition positionOf(MirrorTable table, Cut cut) {
    TablePosition listed = cut.tables().get(table.name);
    Storage storage = table.holdings.storage();
    boolean isForgotten =
        listed == null
            && options.tables().isEmpty()
            && storage != null
            && storage.layout().isOfATable()
            && table.holdings.lanes().stream().allMatch(rows -> rows.end() != null);
    return isForgotten
        ? new TablePosition(
            cut.pos(),
            false,
            TablePosition.State.RETIRED,
            Optional.empty(),
            OptionalLong.empty(),
            Optional.empty())
        : listed;
  }

  private Optional<Name> selected(Optional<Root> root) {
    return root.filter(one -> options.selects(one.table())).map(Name::of);
  }

  /** Whether it is a table that the pipeline has only just found, and that may be a partition. */
  private static boolean isUnknown(Member member) {
    TablePosition position = member.position();
    return position != null
        && position.state() == TablePosition.State.PENDING
        && position.schema().isEmpty()
        && position.root().isEmpty();
  }

  private Outcome publish(
      List<Member> group, boolean mayLackPartitions, Supplier<Publication> publications) {
    long start = System.nanoTime();
    Optional<MirrorTable> resting =
        group.stream().map(Member::table).filter(table -> table.retryNanos - start > 0).findFirst();
    if (resting.isPresent()) {
      return new Outcome.Refused(String.valueOf(resting.get().status.error()));
    }
    boolean isNewFamily =
        group.stream().anyMatch(member -> member.root() != null)
            && group.stream().allMatch(member -> member.parent() == null);
    long news =
        group.stream().filter(member -> member.isExact() && member.table().isHidden()).count();
    if (!group.stream().allMatch(Member::isReady)
        || (isNewFamily && mayLackPartitions)
        || (news > 0 && newTables >= NEW_TABLES_PER_CUT)) {
      return new Outcome.Waiting();
    }
    newTables += news;
    Publication publication = publications.get();
    publication.storeWhatCannotBeAppliedFromMemory();
    List<Holdings> before = group.stream().map(member -> member.table().holdings).toList();
    Optional<MirrorException> refusal =
        publication.hasWork() ? shop.database().attempt(publication::run) : Optional.empty();
    if (refusal.isEmpty()) {
      group.forEach(member -> member.table().forgetBuffered());
      publication.news().forEach(log);
      return new Outcome.Shown();
    }
    long now = System.nanoTime();
    for (int index = 0; index < group.size(); index++) {
      MirrorTable table = group.get(index).table();
      table.holdings = before.get(index);
      table.retryNanos = now + LEAST_REST.toNanos() + REST_PER_TRY * (now - start);
    }
    return new Outcome.Refused(String.valueOf(refusal.get().getMessage()));
  }

  /** Every name gets its state here at every cut, so that none can keep that of an earlier one. */
  private void note(List<Member> group, Outcome outcome) {
    Set<String> roots =
        group.stream()
            .filter(Member::isExact)
            .map(member -> String.valueOf(member.root()))
            .collect(Collectors.toSet());
    for (Member member : group) {
      boolean exact = member.isExact() || roots.contains(member.table().name);
      switch (outcome) {
        case Outcome.Shown _ ->
            note(member, exact ? TableStatus.EXACT : goneState(member), errorOf(member));
        case Outcome.Waiting _ -> note(member, waitingState(member), errorOf(member));
        case Outcome.Refused(String why) -> note(member, TableStatus.BLOCKED, why);
      }
    }
  }

  private boolean isARootOfKeptTables(Member member) {
    Storage storage = member.table().holdings.storage();
    return storage != null
        && !storage.layout().isOfATable()
        && options.selects(member.table().name)
        && dropped.hasAnyUnder(member.table().name);
  }

  private static String waitingState(Member member) {
    TablePosition position = member.position();
    return position == null || member.isReady() || position.state() == TablePosition.State.LIVE
        ? TableStatus.WAITING
        : position.state().name().toLowerCase(Locale.ROOT);
  }

  private String goneState(Member member) {
    if (isARootOfKeptTables(member)) {
      return TableStatus.KEPT;
    }
    TablePosition position = member.position();
    return position != null && position.state() == TablePosition.State.ABSENT
        ? TableStatus.ABSENT
        : TableStatus.RETIRED;
  }

  private static @Nullable String errorOf(Member member) {
    return member.position() == null ? null : member.position().error().orElse(null);
  }

  private void note(Member member, String state, @Nullable String error) {
    MirrorTable table = member.table();
    TableStatus next = table.status.then(state, error, lastCut);
    if (error != null && !error.equals(table.status.error())) {
      log.accept(table.name + " is " + state + ": " + error);
    } else if (state.equals(TableStatus.ABSENT) && !next.equals(table.status)) {
      log.accept("The pipeline has no table " + table.name + " so far.");
    }
    table.status = next;
  }

  /** Forgets the name, so that the subscription delivers its rows again. */
  private void startOver(String name) {
    log.accept(name + " was dropped or renamed in the target, and is made again.");
    MirrorTable lost = table(name);
    shop.records().disinherit(name);
    lost.holdings.lanes().forEach(rows -> PendingRows.drop(shop.database(), rows));
    Stream.concat(
            Optional.ofNullable(lost.holdings.storage()).map(Storage::parent).stream(),
            lost.holdings.ancestors().stream())
        .map(above -> table(above.toString()))
        .forEach(above -> above.status = above.status.then(TableStatus.WAITING, null, lastCut));
    lost.holdings = lost.holdings.with(null).withLanes(List.of()).inheriting(null);
    lost.status = TableStatus.NEW;
    dropped.releaseFrom(Name.parse(name));
    for (MirrorTable table : tables.values()) {
      Storage storage = table.holdings.storage();
      if (storage != null && name.equals(String.valueOf(storage.parent()))) {
        table.holdings = table.holdings.with(storage.under(null));
      }
    }
    Bookmark bookmark = shop.records().bookmark().orElseThrow();
    shop.records().save(bookmark.without(name), null);
  }

  private boolean commit() {
    for (MirrorTable table : List.copyOf(tables.values())) {
      Records.Saved now = new Records.Saved(table.name, table.holdings, table.status);
      if (table.status.retired()
          && table.holdings.storage() == null
          && table.holdings.lanes().isEmpty()) {
        tables.remove(table.name);
        saved.remove(table.name);
        shop.records().delete(table.name);
      } else if (!now.equals(saved.get(table.name))) {
        shop.records().save(now, saved.put(table.name, now));
      }
    }
    if (!shop.records().lost().isEmpty()) {
      return false;
    }
    shop.records().commit();
    shop.loads().end();
    return true;
  }
}
