package dev.tidemark.follow.journal;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.MarkKey;
import dev.tidemark.source.Primary;
import dev.tidemark.source.gate.GateHistories;
import dev.tidemark.source.gate.GateStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The few facts that outlive every node: the source that the pipeline is bound to, and where each
 * table lives. A write stands only if it directly follows what it was based on, so writers need no
 * fencing. Every call sees all that was written before it began.
 */
public interface Catalog extends GateStore {
  int TABLES_PER_RECORD = 1_000;

  Optional<Binding> binding();

  /**
   * Returns the binding in force: this one, if it {@link Binding#supersedes} the last. It always
   * writes, so neither it nor a later call can be answered by a replica that was behind before it.
   */
  Binding bind(Binding binding);

  /**
   * As {@link #bind(Binding)} and {@link #write} in one, for at most {@link #TABLES_PER_RECORD}.
   * None of it stands unless exactly {@code last} is in force where it lands.
   */
  default Binding bind(Binding last, Binding next, List<TableRecord> records) {
    throw new UnsupportedOperationException();
  }

  /**
   * The first caller makes it, and a rebuilt catalog has another. Every mark needs it, so it is as
   * of the last call of another method, and waits for none.
   */
  default MarkKey markKey() {
    return MarkKey.OF_THIS_PROCESS;
  }

  /** Each name's record, in the order of their latest writes. Those that are archived lack. */
  Map<TableName, TableRecord> tables();

  /** As {@link History#evolves}. A pipeline that is not bound yet will be a new one. */
  default boolean evolves() {
    return binding().map(Binding::history).orElse(History.FIRST).evolves();
  }

  /** Offers records, as to {@code TableRecords.write}, and returns {@link #tables} after that. */
  Map<TableName, TableRecord> write(List<TableRecord> records);

  /**
   * Changes these names' records until {@code change} has nothing left to do, and returns {@link
   * #tables}. It is given null for a name that has none, and need not count versions.
   */
  default Map<TableName, TableRecord> update(
      Collection<TableName> names,
      BiFunction<TableName, @Nullable TableRecord, @Nullable TableRecord> change) {
    Map<TableName, TableRecord> tables = tables();
    while (true) {
      List<TableRecord> changed = new ArrayList<>();
      for (TableName name : names) {
        TableRecord last = tables.get(name);
        TableRecord next = change.apply(name, last);
        if (next != null && !next.equals(last)) {
          changed.add(next.withVersion(next.version() + 1));
        }
      }
      if (changed.isEmpty()) {
        return tables;
      }
      tables = write(changed);
    }
  }

  /** As {@code TableRecords} has them. Those of the names that are archived lack. */
  default Set<KeyedTopic> keyedTopics() {
    return Set.of();
  }

  /** What the relay must follow, by the records. */
  default List<Route> routes() {
    return tables().values().stream().flatMap(Route::of).toList();
  }

  /** The placements in whose topics a table that has a route may write, its events included. */
  default List<Placement> topics() {
    return tables().values().stream()
        .filter(table -> Route.of(table).findAny().isPresent())
        .flatMap(table ->
            Stream.concat(Route.of(table).map(Route::placement), table.eventsTopics().stream()))
        .toList();
  }

  /** Every events topic that a table has asked for, as {@link EventsTopic#placement}. */
  default List<Placement> eventsTopics() {
    return tables().values().stream().flatMap(table -> table.eventsTopics().stream()).toList();
  }

  /** Adds routes, and returns them with the placements in force. */
  default List<Route> add(List<Route> routes) {
    return add(routes, false);
  }

  /** With {@code first}, those that have no record yet are the pipeline's first tables. */
  default List<Route> add(List<Route> routes, boolean first) {
    return add(routes, first, () -> {});
  }

  /**
   * A writer that was held up must not bring back a relation that has been buried meanwhile. So
   * {@code fence} runs between reading and writing a record with a tombstone, and may throw.
   */
  default List<Route> add(List<Route> routes, boolean first, Runnable fence) {
    Map<TableName, List<Route>> byName =
        routes.stream().collect(groupingBy(Route::table, LinkedHashMap::new, toList()));
    Map<TableName, TableRecord> tables =
        update(
            byName.keySet(),
            (name, last) -> {
              List<Route> own = requireNonNull(byName.get(name));
              TableRecord next =
                  last == null ? TableRecord.of(own.getFirst().placement(), first) : last;
              for (Route route : own) {
                next = next.withRelation(route.relation());
              }
              if (next.tombstone() != null && !next.equals(last)) {
                fence.run();
              }
              return next;
            });
    return routes.stream()
        .map(one -> new Route(one.relation(), requireNonNull(tables.get(one.table())).placement()))
        .toList();
  }

  /** Empty unless Kafka has a topic of this name. */
  default OptionalInt partitionsOf(String topic) {
    return OptionalInt.empty();
  }

  /** How many brokers Kafka has now. */
  default int brokers() {
    return 1;
  }

  /** For each table that had several names in an earlier history, those names; the latest last. */
  default List<List<TableName>> formerNames() {
    return List.of();
  }

  @Override
  default Map<Long, Set<TableName>> routedNames() {
    return Route.names(routes());
  }

  /** Takes back the routes of these tables' relations. Their placements stay in force. */
  default void bury(List<Tombstone> tombstones) {
    Map<TableName, Tombstone> dead = new LinkedHashMap<>();
    tombstones.forEach(one -> dead.merge(one.placement().table(), one, Tombstone::and));
    // One that has no record is in the archive, perhaps with higher seqs.
    update(
        dead.keySet(),
        (name, last) -> last == null ? null : last.buried(requireNonNull(dead.get(name))));
  }

  /** Of the names that were buried lately, and of those that have been given a route again. */
  default Map<TableName, Tombstone> tombstones() {
    Map<TableName, Tombstone> found = new HashMap<>();
    for (TableRecord table : tables().values()) {
      if (table.tombstone() != null) {
        found.put(table.name(), table.tombstone());
      }
    }
    return found;
  }

  /** Of every name that has been buried. This may take seconds, so it is for commands. */
  default Map<TableName, Tombstone> allTombstones() {
    return tombstones();
  }

  /** Of each lane that has ended, the latest last. It too is for commands. */
  default List<ShardProgress> endings() {
    return List.of();
  }

  /**
   * No merger has a lane of these, so they need not be held until {@link #add} meets their names.
   */
  default void archive(Set<Tombstone> forgotten) {}

  static int epochOf(long reach) {
    return (int) (reach >> Integer.SIZE);
  }

  /** Whether this reach is known, and from before the epoch. */
  static boolean isOfEarlierEpoch(long reach, int epoch) {
    return epochOf(reach) != 0 && epochOf(reach) < epoch;
  }

  /** Its high half is the epoch, and its low half rises with each record of gates. */
  default long reach() {
    return 0;
  }

  /**
   * Says that the catalog once had this {@link #reach}. If it has less, now or later, it counts as
   * lost for every node, and all calls throw until it has been restored.
   */
  default void expect(long reach) {}

  /** Every route ever added, those that were taken back first. */
  default List<Route> history() {
    List<Route> live = routes();
    Stream<Route> buried = allTombstones().values().stream().flatMap(Route::of);
    Stream<Route> left =
        tables().values().stream()
            .flatMap(table -> table.earlier().stream())
            .map(placement -> new Route(0, placement));
    return Stream.of(left, buried, live.stream()).flatMap(routes -> routes).toList();
  }

  /**
   * The source at this address, with this identity, is in its {@code epoch}th history.
   *
   * @param revision counts the changes; zero in a binding that follows no other
   * @param timeline the latest that any node has met, on {@code server}; zero if none is on record
   * @param boot the run of the source that a relay has last shown to have this history; else zero
   * @param provedPos if not zero, that run is only known to share the earlier log up to here
   */
  record Binding(
      String address,
      String identity,
      int epoch,
      int revision,
      int timeline,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String server,
      long boot,
      long provedPos,
      History history) {
    public Binding {
      history = requireNonNullElse(history, History.UNBROKEN);
    }

    public Optional<Halt> halt() {
      return Optional.ofNullable(history.halt());
    }

    /** As this, in a later epoch than that. */
    public Binding above(int other) {
      int later = Math.max(epoch, other + 1);
      return new Binding(
          address, identity, later, revision, timeline, server, boot, provedPos, history);
    }

    /** As this, for the database that is at its address now. */
    public Binding with(String found) {
      return found.equals(identity)
          ? this
          : new Binding(address, found, epoch, revision, 0, "", 0, 0, history);
    }

    /** The next revision. */
    public Binding with(History next) {
      return with(next, boot, provedPos);
    }

    /** The next revision, for this run of the source. */
    public Binding with(History next, long nextBoot, long nextProvedPos) {
      return new Binding(
          address, identity, epoch, revision + 1, timeline, server, nextBoot, nextProvedPos, next);
    }

    /** Of two changes to the same binding, the first stands. */
    public boolean supersedes(Binding other) {
      return revision == 0
          ? epoch > other.epoch
          : epoch >= other.epoch && revision == other.revision + 1;
    }

    /**
     * Leaves the gates as this binding finds them after the {@code last}. A first start that meets
     * a restart of the source only begins again, in another epoch.
     */
    public void takeOver(GateHistories gates, Binding last) {
      if (!identity.equals(last.identity)) {
        gates.forgetSource();
      } else if (epoch != last.epoch && isOfFirstStart() && last.isOfFirstStart()) {
        gates.forgetAllButSights();
      } else if (epoch != last.epoch) {
        gates.forgetRelations();
      }
    }

    private boolean isOfFirstStart() {
      return history.isNew() && history.seqBase() == 0 && history.halt() == null;
    }

    public Primary primary() {
      return new Primary(identity, timeline, server);
    }

    /** After a failover to this primary, whose log no relay has compared yet. */
    public Binding failedOverTo(Primary next) {
      return new Binding(
          address, identity, epoch, revision + 1, next.timeline(), next.server(), 0, 0, history);
    }

    /** Whether this is the same database, perhaps moved, or its replacement in the same place. */
    public boolean admits(String foundAddress, String foundIdentity) {
      return identity.equals(foundIdentity) || address.equals(foundAddress);
    }
  }

  /**
   * A relation has had, or is about to have, the name of this placement's table. It is added before
   * the start mark that needs it is written. Mergers ignore changes that they do not need, so a
   * relay may follow every route it has heard of. The relation is zero if none is to be followed,
   * as in all the routes of an earlier history of the source.
   */
  record Route(long relation, Placement placement) {
    /** By relation. */
    public static Map<Long, Set<TableName>> names(List<Route> routes) {
      return routes.stream()
          .filter(route -> route.relation != 0)
          .collect(groupingBy(Route::relation, mapping(Route::table, toSet())));
    }

    public TableName table() {
      return placement.table();
    }

    /** The lanes of a placement that the table is leaving need its changes up to their mark. */
    private static Stream<Route> of(TableRecord table) {
      return table.placements().stream()
          .flatMap(placement -> table.relations().stream().map(each -> new Route(each, placement)));
    }

    /** Those that the tombstone replaces. */
    public static Stream<Route> of(Tombstone tombstone) {
      return tombstone.relations().stream().map(each -> new Route(each, tombstone.placement()));
    }
  }
}
