package dev.tidemark.model.table;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the catalog knows of one table's name. It is stored first, and a mark then carries what
 * mergers need of it.
 *
 * @param version a write stands only if it directly follows the one in force; the first is 1
 * @param relations those that have had the name, or are about to, and may still exist; the latest
 *     last. Zero stands for one that is not to be followed. Empty once the name is buried.
 * @param parents the tables that it was last listed as a partition of, the nearest first
 * @param first whether it was among the pipeline's first tables
 * @param admission what its latest start was based on; null if this placement has had none
 * @param earlier the placements that it has left, one for each topic; the latest last
 * @param leaving what becomes of the rows of the latest of those, while it may still have lanes
 * @param tombstone where the name's next lanes go on from
 * @param dealing null until the table has had a key and several lanes in this debezium topic
 * @param sinkKey that of its latest start in this topic; null if it had none, or it is not known
 * @param freshBase the highest seq to which a fresh copy may have made its lanes jump; or zero
 * @param carry the latest that verify has found
 * @param suspects null unless it has left rows whose table a new epoch did not find under its name
 * @param eventsTopics each events topic that it has asked for, as {@link EventsTopic#placement}
 * @param births of those of its relations that have arrived in several shards
 */
public record TableRecord(
    int version,
    Placement placement,
    List<Long> relations,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<TableName> parents,
    boolean first,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Admission admission,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Placement> earlier,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Leaving leaving,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Tombstone tombstone,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Dealing dealing,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SinkKey sinkKey,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long freshBase,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Carry carry,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Suspects suspects,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Placement> eventsTopics,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Birth> births) {

  /**
   * The rows in the table's topic are of this relation, attached like this.
   *
   * @param relation zero if it is not known, as in another epoch
   * @param attachment null if it is not known
   * @param laneColumns the columns that pick the lane of a table with several and no key. They are
   *     kept by name, as a table that is swapped in has other ids.
   * @param bareKeys whether an earlier release gave its rows Kafka keys that do not name it, which
   *     are right only under a root with a primary key
   * @param hashes those of its latest start, if it has several lanes and follows migrations
   */
  public record Admission(
      long relation,
      @Nullable Attachment attachment,
      List<String> laneColumns,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean bareKeys,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RowHashes hashes) {
    public Admission(long relation, @Nullable Attachment attachment, List<String> laneColumns) {
      this(relation, attachment, laneColumns, false, null);
    }

    /** With the same lanes, as far as they can hold for this relation. */
    public Admission of(long other, Attachment attached) {
      return new Admission(other, attached, laneColumns, false, other == relation ? hashes : null);
    }
  }

  /** The name has left rows in this family's topic, which may be of any of these relations. */
  public record Suspects(String topic, List<Long> relations) {}

  /** What a table that moves does with the rows in its old topic. */
  public enum Leaving {
    /** They go, and the table is copied again. */
    DELETE,
    /** They go as at a drop, since their table has been detached, or dropped for a namesake. */
    DROP,
    /** They stay, as the config has given that topic up, or as they had been left there before. */
    ABANDON
  }

  /** For a name that has none yet. */
  public static TableRecord of(Placement placement, boolean first) {
    return new TableRecord(
        0,
        placement,
        List.of(),
        placement.parents(),
        first,
        null,
        List.of(),
        null,
        null,
        null,
        null,
        0,
        null,
        null,
        List.of(),
        List.of());
  }

  /**
   * For a name of which only the tombstones are left. A topic keeps its shards for good, so it
   * needs those of all its placements, the latest last.
   */
  public static TableRecord ofBuried(List<Tombstone> placements) {
    TableRecord record = of(placements.getFirst().placement(), false);
    for (Tombstone dead : placements.subList(1, placements.size())) {
      Placement next = dead.placement();
      record =
          new TableRecord(
              0,
              next,
              List.of(),
              next.parents(),
              false,
              null,
              record.earlierAnd(record.placement),
              null,
              null,
              null,
              null,
              0,
              null,
              null,
              List.of(),
              List.of());
    }
    return record.buried(placements.getLast());
  }

  public TableName name() {
    return placement.table();
  }

  public boolean isBuried() {
    return relations.isEmpty();
  }

  /** Whether its latest start is known to have been of this relation, attached like this. */
  public boolean admits(long relation, Attachment attachment) {
    return admission != null && admission.relation() != 0 && !excludes(relation, attachment);
  }

  /**
   * Whether it is known to have been of another relation, or of one attached otherwise. A root that
   * loses its key changes no bounds, and the rows of its leaves stand until it has another.
   */
  public boolean excludes(long relation, Attachment attachment) {
    return admission != null
        && admission.relation() != 0
        && (admission.relation() != relation
            || (admission.bareKeys() && !attachment.keyed())
            || (admission.attachment() != null
                && !attachment.equals(admission.attachment())
                && !attachment.lacksOnlyTheKeyOf(admission.attachment())));
  }

  /** Whether no move is due or under way for a table that the source has like this. */
  public boolean isSettled(long relation, List<TableName> latestParents, Attachment attachment) {
    return leaving == null
        && parents.equals(latestParents)
        && !(placement.family() && excludes(relation, attachment));
  }

  public boolean hasWrittenTo(String topic) {
    return placement.topic().equals(topic)
        && (admission != null
            || (tombstone != null
                && tombstone.seqs().stream().anyMatch(seq -> seq > placement.baseSeq())));
  }

  /** The placements that may have lanes, the present one last. */
  public List<Placement> placements() {
    return leaving == null ? List.of(placement) : List.of(earlier.getLast(), placement);
  }

  private List<Placement> earlierAnd(Placement last) {
    return Stream.concat(
            earlier.stream().filter(one -> !one.topic().equals(last.topic())), Stream.of(last))
        .toList();
  }

  public TableRecord withVersion(int other) {
    return new TableRecord(
        other,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  public TableRecord withTopic(String topic) {
    Placement other = placement.withTopic(topic);
    Tombstone dead = tombstone == null ? null : tombstone.in(other);
    return new TableRecord(
        version,
        other,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        dead,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  /** Stored before the mark, so that a move is either on record by then or counts from above it. */
  public TableRecord jumpingTo(long seqBase) {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        Math.max(freshBase, seqBase),
        carry,
        suspects,
        eventsTopics,
        births);
  }

  public TableRecord withRelation(long relation) {
    return with(Stream.concat(relations.stream(), Stream.of(relation)).distinct().toList());
  }

  public TableRecord withParents(List<TableName> latest) {
    return new TableRecord(
        version,
        placement,
        relations,
        latest,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  public TableRecord with(@Nullable Admission latest) {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        latest,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  /** Whether only this record could tell a namesake how its topic's keys are dealt out. */
  public boolean hasOwnDealing() {
    return dealing != null && dealing.fit() != Dealing.Fit.FIRST && !placement.family();
  }

  public TableRecord withDealing(Dealing latest) {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        latest,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  public TableRecord withSinkKey(@Nullable SinkKey latest) {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        latest,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  /** For a start with this capture. */
  public TableRecord admitting(Capture capture) {
    Shape shape = capture.shape();
    boolean hasLanes = placement.lanes() > 1;
    RowHashes hashes = hasLanes && capture.settings().evolves() ? capture.hashes() : null;
    List<String> columns =
        hasLanes && shape.key().isEmpty()
            ? RowHashes.laneColumns(shape, hashes == null ? laneColumns() : hashes.laneNames(shape))
            : List.of();
    return withRelation(shape.relation())
        .with(new Admission(shape.relation(), shape.attachment(), columns, false, hashes))
        .withSinkKey(capture.sinkKey().orElse(null));
  }

  /** For a start of a table that has no {@link Dealing}. */
  public RowHashes hashesFor(Shape shape, Settings settings) {
    if (!settings.evolves() || placement.lanes() == 1) {
      return RowHashes.choose(shape, placement, laneColumns());
    }
    boolean hasNames = admission != null && shape.names().containsAll(laneColumns());
    return keptHashes(shape)
        .orElseGet(() ->
            hasNames
                ? RowHashes.choose(shape, placement, laneColumns())
                : RowHashes.first(shape, placement, settings));
  }

  private Optional<RowHashes> keptHashes(Shape shape) {
    return Optional.ofNullable(admission)
        .filter(last -> last.relation() == shape.relation())
        .map(Admission::hashes)
        .flatMap(hashes -> hashes.keptIn(shape));
  }

  /** With these after those that it has. */
  public TableRecord addingEventsTopics(List<Placement> more) {
    return withEventsTopics(Stream.concat(eventsTopics.stream(), more.stream()).toList());
  }

  public TableRecord withEventsTopics(List<Placement> all) {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        all.stream().distinct().toList(),
        births);
  }

  /** The one that stands for this arrival: an earlier relay's, if that has come as far. */
  public Birth birth(Birth own) {
    return births.stream()
        .filter(known -> known.isOfSameTable(own) && known.pos() >= own.pos())
        .findFirst()
        .orElse(own);
  }

  public TableRecord recording(Birth own) {
    return births.contains(birth(own))
        ? this
        : withBirths(
            Stream.concat(births.stream().filter(one -> !one.isOfSameTable(own)), Stream.of(own))
                .toList());
  }

  private TableRecord withBirths(List<Birth> all) {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        all);
  }

  public TableRecord withCarry(Carry latest) {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        latest,
        suspects,
        eventsTopics,
        births);
  }

  /** As {@link Admission#laneColumns}; empty if none are on record. */
  public List<String> laneColumns() {
    return admission == null ? List.of() : admission.laneColumns();
  }

  /** In another history of the source, ids may be those of any other table. */
  public TableRecord withoutRelations() {
    return with(isBuried() ? List.of() : List.of(0L))
        .with(admission == null ? null : new Admission(0, null, admission.laneColumns()))
        .suspecting(null)
        .withBirths(List.of());
  }

  /** Null once the rows that its name had left are gone. Suspects keep it from being buried. */
  public TableRecord suspecting(@Nullable Suspects latest) {
    List<Long> kept = isBuried() && latest != null ? List.of(0L) : relations;
    return new TableRecord(
        version,
        placement,
        kept,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        carry,
        latest,
        eventsTopics,
        births);
  }

  public boolean hasSuspectsInItsTopic() {
    return suspects != null && suspects.topic().equals(placement.topic());
  }

  /** The relations whose rows its name may have in a topic. */
  public Stream<Long> possibleOwners() {
    return Stream.concat(
        Stream.ofNullable(admission).map(Admission::relation),
        Stream.ofNullable(suspects).flatMap(some -> some.relations().stream()));
  }

  /** Without the tombstone's relations. One of a placement that it has left changes nothing. */
  public TableRecord buried(Tombstone dead) {
    if (dead.placement().version() != placement.version()) {
      return this;
    }
    List<Long> left = relations.stream().filter(one -> !dead.relations().contains(one)).toList();
    return new TableRecord(
        version,
        placement,
        left,
        parents,
        first,
        left.isEmpty() ? null : admission,
        earlier,
        leaving,
        (tombstone == null ? Tombstone.of(placement, List.of()) : tombstone).and(dead),
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births.stream().filter(one -> left.contains(one.relation())).toList());
  }

  /**
   * In its next placement. The old lanes emit until a mark stops them, so the new ones count from a
   * base that those cannot reach, as if they followed a namesake that has left rows.
   */
  public TableRecord movedTo(Placement wanted, Leaving rows, long seqBase) {
    Placement next = wanted.withVersion(placement.version() + 1, seqBase);
    boolean staysInTopic = next.topic().equals(placement.topic());
    return new TableRecord(
        version,
        next,
        relations,
        next.parents(),
        false,
        null,
        earlierAnd(placement),
        rows,
        Tombstone.base(next, seqBase),
        staysInTopic ? dealing : null,
        staysInTopic ? sinkKey : null,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  /** For a name that has just moved, and has left these rows in its new topic before. */
  public TableRecord keeping(List<Tombstone.Kept> rows) {
    TableRecord record = this;
    for (Tombstone.Kept lane : rows) {
      record = record.with(requireNonNull(record.tombstone).keeping(lane));
    }
    return record;
  }

  /** The lanes of the placement that it left are gone. */
  public TableRecord arrived() {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        null,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  private TableRecord with(List<Long> others) {
    return new TableRecord(
        version,
        placement,
        others,
        parents,
        first,
        admission,
        earlier,
        leaving,
        tombstone,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }

  private TableRecord with(Tombstone dead) {
    return new TableRecord(
        version,
        placement,
        relations,
        parents,
        first,
        admission,
        earlier,
        leaving,
        dead,
        dealing,
        sinkKey,
        freshBase,
        carry,
        suspects,
        eventsTopics,
        births);
  }
}
