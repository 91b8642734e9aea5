package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.row.RowHasher;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that nodes must agree on to capture a table.
 *
 * @param chunkColumns the columns whose values bound chunks. Each has an order; if there are
 *     several, none is nullable. If there are none, the table is read in one scan.
 * @param byPage whether a first copy takes the pages on which rows are stored for its chunk column,
 *     and a repair judges changes by their pages
 * @param hashes null if the table's start has recorded none, and where no row is hashed
 * @param events null unless it has an events topic
 */
public record Capture(
    Shape shape,
    Placement placement,
    Settings settings,
    List<Integer> chunkColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RowHashes hashes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byPage,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventsTopic events) {
  /** The types whose Kafka keys only a further member keeps distinct, which older records lack. */
  private static final Pattern BLURRED =
      Pattern.compile("interval( .*|\\(.*)?|time(\\(\\d\\))? with time zone|.*\\[]");

  public Capture {
    settings = settings.completedFor(placement.topic());
  }

  /** For a table with no events topic. */
  public Capture(
      Shape shape,
      Placement placement,
      Settings settings,
      List<Integer> chunkColumns,
      @Nullable RowHashes hashes,
      boolean byPage) {
    this(shape, placement, settings, chunkColumns, hashes, byPage, null);
  }

  /** For a table that is not copied by page. */
  public Capture(
      Shape shape,
      Placement placement,
      Settings settings,
      List<Integer> chunkColumns,
      @Nullable RowHashes hashes) {
    this(shape, placement, settings, chunkColumns, hashes, false);
  }

  /** With no recorded hashes. */
  public Capture(Shape shape, Placement placement, Settings settings, List<Integer> chunkColumns) {
    this(shape, placement, settings, chunkColumns, null);
  }

  public TableName name() {
    return placement.table();
  }

  /**
   * After DDL. If rows mean the same under the new shape, they keep their hashes. Where migrations
   * are followed, they keep their lanes for as long as those columns last, whether or not a lane
   * has altered them.
   */
  public Capture with(Shape next, List<Integer> nextChunkColumns) {
    boolean keepsHashes =
        hashes == null
            || (next.continues(shape)
                && shape.columns().stream().allMatch(column -> next.placeOf(column.id()) >= 0));
    return new Capture(
        next,
        placement,
        settings,
        nextChunkColumns,
        keepsHashes ? hashes : hashesAfterDdl(next),
        byPage,
        events);
  }

  /** Whether the table is read, and has records in its own topic. */
  @JsonIgnore
  public boolean isCopied() {
    return events == null || !events.only();
  }

  /** The placements in whose topics it has records: its own, and that of any events. */
  public Stream<Placement> topics() {
    return Stream.concat(
        Stream.of(placement).filter(_ -> isCopied()),
        Stream.ofNullable(events).map(own -> own.placement(placement)));
  }

  public Capture notByPage() {
    return byPage
        ? new Capture(shape, placement, settings, chunkColumns, hashes, false, events)
        : this;
  }

  public Capture withEvents(@Nullable EventsTopic other) {
    return new Capture(shape, placement, settings, chunkColumns, hashes, byPage, other);
  }

  /** Whether a first copy can cut the table into ranges, and needs no scan. */
  public boolean hasRanges() {
    return byPage || !chunkColumns.isEmpty();
  }

  private RowHashes hashesAfterDdl(Shape next) {
    return Optional.ofNullable(hashes)
        .filter(_ -> settings.evolves())
        .flatMap(own -> own.keptIn(next))
        .orElseGet(() -> RowHashes.first(next, placement, settings));
  }

  /**
   * With the rows {@linkplain Alteration altered} to this shape, each in the lane that it had.
   * Empty if some would have to move. It keeps the chunk columns and the hash axis if the shape has
   * all of theirs.
   */
  public Optional<Capture> altered(Shape next, Alteration alteration) {
    List<Integer> lost = shape.ids(alteration.drop().stream().map(shape.names()::indexOf).toList());
    boolean keepsLanes =
        hashes == null
            ? (!shape.key().isEmpty() || !alteration.changesImages())
            : Collections.disjoint(hashes.lane(), lost);
    if (!keepsLanes && placement.lanes() > 1) {
      return Optional.empty();
    }

    RowHashes kept =
        (hashes == null || keepsLanes) ? hashes : RowHashes.first(next, placement, settings);
    if (hashes != null && kept != null) {
      kept =
          kept.withAxis(
              Collections.disjoint(hashes.axis(), lost) ? hashes.axis() : RowHashes.axis(next));
    }
    List<Integer> bounds = shape.ids(chunkColumns);
    List<Integer> places =
        Collections.disjoint(bounds, lost)
            ? bounds.stream().map(next::placeOf).toList()
            : List.of();
    return Optional.of(new Capture(next, placement, settings, places, kept, byPage, events));
  }

  /**
   * Whether bounds chosen under {@code old}, for the same chunk columns, may cut the table
   * differently now.
   */
  public boolean reorders(Capture old) {
    for (int index = 0; index < chunkColumns.size(); index++) {
      Column column = shape.columns().get(chunkColumns.get(index));
      if (column.order() != old.shape.columns().get(old.chunkColumns.get(index)).order()
          || (column.nullable() && chunkColumns.size() > 1)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a row that was altered since {@code old} has its former place on the hash axis. */
  public boolean hasAxisOf(Capture old) {
    return (hashes == null || old.hashes == null)
        ? !shape.key().isEmpty()
        : hashes.axis().equals(old.hashes.axis());
  }

  /**
   * Whether one record can empty its lanes. Debezium's truncate event empties a sink's whole table
   * and has no key, so it is right only in a topic of one lane that is not compacted. Stock sinks
   * skip it, so it must also be asked for.
   */
  public boolean takesTruncate() {
    return settings.format().hasTruncate()
        || (settings.truncateEvents()
            && !placement.shared()
            && placement.lanes() == 1
            && !isCompacted());
  }

  public RowHasher hasher() {
    if (hashes != null) {
      return hashes.hasher(shape);
    }
    if (shape.key().isEmpty()) {
      return new RowHasher(List.of());
    }
    RowHasher.Cells key = RowHasher.Cells.ofKey(shape.key(), Set.copyOf(unrecordedVerbatim()));
    return new RowHasher(key, key);
  }

  /** The columns of the key in which trailing zeros count if no hashes are recorded. */
  public List<Integer> unrecordedVerbatim() {
    boolean byValue =
        settings.format() == Format.DEBEZIUM && !settings.plainKeys() && !settings.decimalStrings();
    return shape.key().stream()
        .filter(column -> !byValue || !shape.columns().get(column).type().equals("numeric"))
        .toList();
  }

  /** Whether the rows that were emitted under {@code old} are in the lanes that this gives them. */
  public boolean hasLanesOf(Capture old) {
    return placement.lanes() == 1
        || (hashes == null && old.hashes == null)
        || hasher().hasLanesOf(old.hasher(), old.shape.columns().size());
  }

  /** As {@link #hasLanesOf}, for rows whose columns are matched by their names. */
  public boolean dealsByNamesOf(Capture old) {
    return placement.lanes() == 1
        || (hashes != null
            && old.hashes != null
            && hashes.laneByNames(shape).equals(old.hashes.laneByNames(old.shape)));
  }

  /** Whether the table belongs in another topic now, or is a family's leaf with other bounds. */
  public boolean isLeftBy(Shape now) {
    return endsAt(now)
        || (placement.family() && !Objects.equals(shape.attachment(), now.attachment()));
  }

  /** Whether the table has left the root that chose its topic. */
  public boolean endsAt(Shape now) {
    Attachment attachment = now.attachment();
    return attachment != null && placement.endsBetween(shape.attachment(), attachment);
  }

  /** Whether its keys name it, as only the leaves of its table have keys, which may be equal. */
  public boolean qualifiesKeys() {
    return sinkKey().filter(SinkKey::qualified).isPresent();
  }

  /** Empty unless a sink can go by its records' keys. */
  public Optional<SinkKey> sinkKey() {
    return SinkKey.of(shape, placement).filter(_ -> settings.format().hasKeyedSinks());
  }

  /** How it deals out its keys, if it has several lanes and a sink can go by key. */
  public Optional<Dealing> dealing() {
    return placement.lanes() > 1 && sinkKey().isPresent()
        ? Dealing.of(shape, 0, hasher().laneCells())
        : Optional.empty();
  }

  /** Whether it may get the keys of another leaf of its family as soon as that one goes. */
  public boolean inheritsKeys() {
    Attachment attachment = shape.attachment();
    return placement.family() && (attachment == null || attachment.catchAll());
  }

  /**
   * Whether Kafka may remove a record once its key has a later one. That takes a key that no other
   * row of the topic shares: tables can have equal keys, and some types lose detail in one.
   */
  public boolean isCompacted() {
    return settings.compact()
        && !placement.shared()
        && !shape.key().isEmpty()
        && shape.key().stream()
            .noneMatch(column -> BLURRED.matcher(shape.columns().get(column).type()).matches());
  }
}
