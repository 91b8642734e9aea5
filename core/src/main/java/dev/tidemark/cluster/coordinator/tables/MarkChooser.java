package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.TableException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns what the source says about a table into the mark that it needs, if any. */
final class MarkChooser {
  private static final long FIRST_RETRY_MILLIS = 1000;
  private static final long POLL_MILLIS = 2000;
  private static final long LONGEST_RETRY_MILLIS = 30_000;

  /** A smaller table is read so soon that one snapshot does no harm. */
  private static final int BY_PAGE_FROM_CHUNKS = 8;

  /** A start grows a little before it is logged. */
  private static final int MAX_START_BYTES = Session.MAX_MARK_BYTES - (1 << 20);

  private final Config config;
  private final LongPredicate routed;
  private final LongPredicate exists;
  private final LongPredicate tellsPages;
  private final Map<TableName, Audit> audits = new HashMap<>();
  private final Map<TableName, List<Object>> suspicions = new HashMap<>();

  private final Map<TableName, Long> retryMillis = new HashMap<>();

  /**
   * @param restMillis the least time before the table is looked at again
   * @param isParked whether its records already wait for their topic, as a start's then may too
   */
  record Decision(Placement placement, @Nullable Mark mark, long restMillis, boolean isParked) {
    Decision(Placement placement, @Nullable Mark mark, long restMillis) {
      this(placement, mark, restMillis, false);
    }
  }

  private record Audit(int layout, List<TableName> parents) {}

  /**
   * {@code routed} tells whether a relation's rows reach the journal, and {@code exists} whether
   * the source lists it. {@code tellsPages} is as in {@link Session}.
   */
  MarkChooser(Config config, LongPredicate routed, LongPredicate exists, LongPredicate tellsPages) {
    this.tellsPages = tellsPages;
    this.exists = exists;
    this.routed = routed;
    this.config = config;
  }

  /** The config changes only with the coordinator, so an audit holds until the table changes. */
  boolean audited(Listing table, List<LaneProgress> lanes) {
    Audit last = audits.get(table.name());
    return last != null
        && last.parents().equals(table.parents())
        && lanes.stream().allMatch(lane -> lane.layout() == last.layout());
  }

  void forget(TableName table) {
    audits.remove(table);
    suspicions.remove(table);

    retryMillis.remove(table);
  }

  Decision choose(
      PendingTable table,
      Description description,
      Catalog.Binding binding,
      Supplier<List<TableName>> all) {
    if (table.need() == RequiredAction.STOP) {
      return refuse(table, Ask.premature(table.lanes()).orElseThrow());
    }
    Optional<String> conflict =
        config.topics().conflict(table.placement(), table.record().parents());
    // The config alone neither moves nor stops a table that has begun in its topic. Another topic
    // can also come with more partitions, and nodes get that config one by one.
    if (conflict.isPresent()
        && !(description instanceof Description.Refused)
        && table.lanes().stream().noneMatch(LaneProgress::isCaptured)
        && !Widening.isAskedFor(config, table.placement())
        && !Widening.isUnknownTo(config, table.placement())) {
      return refuse(table, conflict.get());
    }
    return switch (description) {
      case Description.Usable(Shape shape) ->
          doubt(table, all)
              .map(reason -> refuse(table, reason))
              .orElseGet(() -> accept(table, shape, binding));
      case Description.Refused refused -> refuse(table, refused.reason());
      case Description.Dropped _ -> new Decision(table.placement(), null, 0);
    };
  }

  /** The source publishes a new table by itself, and has no doubt about a published table. */
  private Optional<String> doubt(PendingTable table, Supplier<List<TableName>> all) {
    boolean neverStarted = table.lanes().stream().allMatch(lane -> lane.layout() == 0);
    return neverStarted ? config.doubt(table.name(), all) : Optional.empty();
  }

  private Decision accept(PendingTable table, Shape shape, Catalog.Binding binding) {
    if (shape.relation() != table.listing().relation()
        || !shape.isAttachedAs(table.listing().attachment())) {
      // It was replaced or moved after the list was made, and only the next list says what became
      // of it.
      return new Decision(table.placement(), null, 0);
    }
    List<TableName> parents = table.listing().parents();
    if (!config.reservingEvents(table.record(), parents).equals(table.record())) {
      // Another write to its record has come first, and the next look asks for the topic again.
      return new Decision(table.placement(), null, 0);
    }
    Settings settings =
        config
            .settings(table.name(), parents, table.lanes(), binding.history().evolves())
            .notingKeyOf(shape);
    if (table.need() == RequiredAction.AUDIT
        && table.lanes().stream().allMatch(lane -> lane.layout() == shape.layout())) {
      audits.put(table.name(), new Audit(shape.layout(), table.listing().parents()));
      suspicions.remove(table.name());
      return new Decision(table.placement(), null, 0);
    }
    if ((table.need() == RequiredAction.AUDIT || table.need() == RequiredAction.REALIGN)
        && !confirmed(table, shape)) {
      return new Decision(table.placement(), null, 0);
    }
    boolean streams = table.streams(config);
    List<Integer> chunkColumns;
    try {
      chunkColumns =
          streams
              ? List.of()
              : ChunkColumns.choose(shape, config.table(table.name()).chunkColumn());
    } catch (TableException e) {
      return refuse(table, String.valueOf(e.getMessage()));
    }
    Dealing dealing =
        !streams && Dealings.applyTo(config, table.placement(), shape)
            ? table.record().dealing()
            : null;
    if (dealing != null && dealing.outgrown()) {
      return refuse(table, Dealings.objection(table.record()).orElseThrow());
    }
    RowHashes hashes =
        dealing == null ? table.record().hashesFor(shape, settings) : dealing.hashes(shape);
    // A source that could not tell some pages may not tell the next either.
    boolean byPage =
        !streams
            && table.lanes().stream().noneMatch(lane -> lane.recopy() == Recopy.PAGES)
            && goesByPage(table.listing(), shape, settings, chunkColumns);
    Capture capture =
        new Capture(
            shape,
            table.placement(),
            settings,
            byPage ? List.of() : chunkColumns,
            hashes,
            byPage,
            config
                .reservedEvents(table.record(), parents)
                .map(events -> streams ? events : events.besideACopy())
                .orElse(null));
    // A table that moves first gets its new lanes, so that its events go on.
    if (settings.ignoresDrops()
        && !streams
        && capture.sinkKey().isEmpty()
        && table.record().leaving() == null) {
      return refuse(
          table,
          "on_drop = \"ignore\" needs the debezium format and a primary key; give it those, or set on_drop = \"delete\" for it");
    }
    boolean isParked = PendingTable.isParked(table.lanes());
    // Every start has the base, as only a lane knows for certain whether it has started blank.
    Mark start =
        new Mark.Start(
            capture,
            binding.epoch(),
            table.basis(),
            // A report leaves out the rows that are parked.
            PendingTable.written(table.lanes()) || isParked,
            table.listing().bytes(),
            table.listing().rows(),
            0,
            false,
            table.lanes().stream().anyMatch(lane -> isDropped(lane.relation())),
            binding.history().seqBase(),
            table.need() == RequiredAction.REDIRECT);
    if (start.encode().length > MAX_START_BYTES) {
      return refuse(
          table,
          "its definition is over 15 MiB, as it has each enum's labels for each column; exclude such columns");
    }
    if (table.need() != RequiredAction.REDIRECT) {
      audits.put(table.name(), new Audit(shape.layout(), parents));
    }
    return new Decision(table.placement(), start, restMillis(table), isParked);
  }

  /**
   * A scan of a keyless table holds one snapshot throughout, and an index may turn out to need a
   * scan. So pages are preferred to any index that the config has not chosen.
   */
  private boolean goesByPage(
      Listing table, Shape shape, Settings settings, List<Integer> chunkColumns) {
    return (shape.key().isEmpty() || gainsByPage(shape, settings, chunkColumns))
        && (chunkColumns.isEmpty() || config.table(table.name()).chunkColumn().isEmpty())
        && table.bytes() >= BY_PAGE_FROM_CHUNKS * config.copy().chunkBytes()
        && tellsPages.test(shape.relation());
  }

  /**
   * For a keyed table. The index of a UUID seldom follows the pages, so it needs a scan as a table
   * with no usable index does, which sends every row through Kafka once more. But by page an update
   * can move a copied row out of the covered part, and a sink that goes by key would see a delete.
   */
  private static boolean gainsByPage(Shape shape, Settings settings, List<Integer> chunkColumns) {
    return !settings.format().hasKeyedSinks()
        && !settings.compact()
        && (chunkColumns.isEmpty()
            || shape.columns().get(chunkColumns.getFirst()).type().equals("uuid"));
  }

  /** An id of a former history has no route, and says nothing by its absence. */
  private boolean isDropped(long relation) {
    return relation != 0 && routed.test(relation) && !exists.test(relation);
  }

  /**
   * A difference may only mean that a shard has yet to reach a change. It is real if it is still
   * the same at the next look, which comes after the shards have caught up.
   */
  private boolean confirmed(PendingTable table, Shape shape) {
    List<Object> signs = new ArrayList<>(List.of(shape.layout()));
    for (LaneProgress lane : table.lanes()) {
      signs.add(lane.generation());
      signs.add(lane.state());
    }
    return signs.equals(suspicions.put(table.name(), signs));
  }

  /** A table that the source accepts but a reader refuses would otherwise start in a loop. */
  private long restMillis(PendingTable table) {
    if (table.need() == RequiredAction.RETRY) {
      return retryMillis.merge(
          table.name(), FIRST_RETRY_MILLIS, (last, _) -> Math.min(2 * last, LONGEST_RETRY_MILLIS));
    }
    retryMillis.remove(table.name());
    return 0;
  }

  private static Decision refuse(PendingTable table, String reason) {
    long relation = table.listing().relation();
    boolean said =
        table.lanes().size() == table.placement().lanes()
            && table.lanes().stream()
                .allMatch(lane -> lane.hasFailedFor(relation) && lane.failsWith(reason));
    Mark refusal =
        said ? null : new Mark.Refuse(table.placement(), table.basis(), reason, true, relation);
    return new Decision(table.placement(), refusal, POLL_MILLIS);
  }
}
