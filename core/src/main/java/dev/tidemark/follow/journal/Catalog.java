package dev.tidemark.follow.journal;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.source.Primary;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The few facts that outlive every node: the source that the pipeline is bound to, and where each
 * table lives. The first word on anything stands, and only the routes of relations that no longer
 * exist are taken back, so writers need no fencing. Every call sees all that was added before it
 * began.
 */
public interface Catalog {
  Optional<Binding> binding();

  /**
   * Returns the binding in force: this one, if it {@link Binding#supersedes} the last. It always
   * writes, so neither it nor a later call can be answered by a replica that was behind before it.
   */
  Binding bind(Binding binding);

  /**
   * The routes that no tombstone has replaced. All routes of a table have the placement of its
   * first.
   */
  List<Route> routes();

  /** Adds routes, and returns them with the placements in force. */
  List<Route> add(List<Route> routes);

  /** For each table that had several names in an earlier history, those names; the latest last. */
  default List<List<TableName>> formerNames() {
    return List.of();
  }

  /** In the order in which they were written. Those of an earlier history have no relation. */
  default List<Withholding> withholdings() {
    return List.of();
  }

  /** Each record stands if it directly follows its relation's last. Returns whether all do. */
  default boolean revise(List<Withholding> records) {
    throw new UnsupportedOperationException("this catalog keeps no exclusions");
  }

  /** Takes back the routes of these tables' relations. Their placements stay in force. */
  void bury(List<Tombstone> tombstones);

  /** Of the names that were buried lately, and of those that have been given a route again. */
  Map<TableName, Tombstone> tombstones();

  /** Of every name that has been buried. This may take seconds, so it is for commands. */
  default Map<TableName, Tombstone> allTombstones() {
    return tombstones();
  }

  /**
   * No merger has a lane of these, so they need not be held until {@link #add} meets their names.
   */
  default void archive(Set<Tombstone> forgotten) {}

  static int epochOf(long reach) {
    return (int) (reach >> Integer.SIZE);
  }

  /** Whether this reach is known, and from a history before that of the epoch. */
  static boolean isOfEarlierHistory(long reach, int epoch) {
    return epochOf(reach) != 0 && Epochs.hasLaterHistory(epoch, epochOf(reach));
  }

  /** Its high half is the epoch, and its low half rises with each record of withheld columns. */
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
    return Stream.concat(buried, live.stream()).toList();
  }

  /**
   * The source at this address, with this identity, is in its {@code epoch}th history.
   *
   * @param revision counts the changes within the epoch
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

    public Binding(String address, String identity, int epoch) {
      this(address, identity, epoch, 0, 0, "", 0, 0, History.UNBROKEN);
    }

    public Optional<Halt> halt() {
      return Optional.ofNullable(history.halt());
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
      return epoch != other.epoch ? epoch > other.epoch : revision > other.revision;
    }

    public Primary primary() {
      return new Primary(identity, timeline, server);
    }

    /** After a failover to this primary, whose log no relay has compared yet. */
    public Binding failedOverTo(Primary next) {
      return new Binding(
          address, identity, epoch, revision + 1, next.timeline(), next.server(), 0, 0, history);
    }

    /** Stands in for a binding that was lost. The next relay begins a new epoch above it. */
    public static Binding unknown(int epoch) {
      return new Binding("", "", epoch);
    }

    public boolean isUnknown() {
      return identity.isEmpty();
    }

    /** Whether this is the same database, perhaps moved, or its replacement in the same place. */
    public boolean admits(String foundAddress, String foundIdentity) {
      return isUnknown() || identity.equals(foundIdentity) || address.equals(foundAddress);
    }
  }

  /**
   * A relation has had, or is about to have, the name of this placement's table. It is added before
   * the start mark that needs it is written. Mergers ignore changes that they do not need, so a
   * relay may follow every route it has heard of. The relation is zero if none is to be followed,
   * as in all the routes of an earlier history of the source.
   */
  record Route(long relation, Placement placement) {
    /** Those that the tombstone replaces. */
    public static Stream<Route> of(Tombstone tombstone) {
      return tombstone.relations().stream().map(each -> new Route(each, tombstone.placement()));
    }
  }
}
