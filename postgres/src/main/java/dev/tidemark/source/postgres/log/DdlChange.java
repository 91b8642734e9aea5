package dev.tidemark.source.postgres.log;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.Passage;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.catalog.Definition;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an event trigger logged about one table. In the log it may be part of an {@link
 * TriggerMessage}.
 *
 * @param definition null if the table was dropped, or the cause is unknown
 * @param bytes the size of a table that arrives; else zero
 */
record DdlChange(long relation, Cause cause, @Nullable Definition definition, long bytes) {

  enum Cause {
    /** Nothing is known to have touched stored values, though a new column may have a default. */
    DEFINITION,
    /** Stored values were rewritten, read differently now, or are no longer logged. */
    VALUES,
    /** As {@link #DEFINITION}, but a column was dropped. */
    COLUMN_DROPPED,

    /** A default was dropped, which is also how a generated column becomes an ordinary one. */
    DEFAULT_DROPPED,
    /** The table has taken its name, or has just been published, and has never had a row. */
    CREATED,
    /** The same, but it may have had changes that the log lacks. */
    ATTACHED,
    /** The same, but any that it has had were under another name. */
    RENAMED,
    /** Only the grants count, which are those that the transaction ends with. */
    GRANTS,
    /** Nothing has changed but its gate. */
    GATE,
    /** The trigger failed. */
    UNKNOWN
  }

  /** Null unless the table has just taken its name. */
  private Arrival.@Nullable Past past() {
    return switch (cause) {
      case CREATED -> Arrival.Past.NONE;
      case RENAMED -> Arrival.Past.ELSEWHERE;
      case ATTACHED -> Arrival.Past.UNLOGGED;
      default -> null;
    };
  }

  boolean isArrival() {
    return past() != null;
  }

  /** The same, for a table that may have had changes which the log lacks. */
  DdlChange late() {
    return isArrival() ? new DdlChange(relation, Cause.ATTACHED, definition, bytes) : this;
  }

  /** The same, without the values that its new columns have in older rows. */
  DdlChange withoutValues() {
    return definition == null
        ? this
        : new DdlChange(relation, cause, definition.withEach(Attribute::withoutInitial), bytes);
  }

  boolean isDrop() {
    return definition == null && cause != Cause.UNKNOWN;
  }

  void deliver(LogListener listener, Passage passage, SourceOptions options) {
    Set<String> denied = passage.denied();
    if (cause == Cause.GATE && (definition == null || !definition.published())) {
      // No lane follows it, and the coordinator knows better why.
      return;
    }
    if (definition != null) {
      Description now = definition.describe(denied, options);
      if (now instanceof Description.Usable && passage.refusal() != null) {
        now = new Description.Refused(definition.name(), passage.refusal());
      }
      Arrival.Past past = past();
      if (past != null) {
        String refusal = now instanceof Description.Refused refused ? refused.reason() : null;
        listener.arrived(
            new Arrival(
                definition.shape(denied),
                definition.parents(),
                past,
                refusal,
                bytes,
                definition.columnsAsIfPublished().lacksGrant()));
      } else {
        int prior = definition.captured(denied).size() - added(definition, denied).size();
        listener.altered(
            relation,
            now instanceof Description.Usable(Shape shape)
                ? new Description.Usable(
                    shape
                        .withPriorColumns(prior)
                        .withAdded(passage.reshapes() ? null : initials(definition, denied)))
                : now,
            passage.reshapes() || imagesChanged(definition, denied));
      }
    } else if (cause == Cause.UNKNOWN) {
      listener.altered(
          relation,
          Description.Refused.nameless(
              relation,
              "Tidemark's event trigger could not follow a command; the table will be read again"),
          true);
    } else {
      listener.altered(relation, new Description.Dropped(), true);
    }
  }

  /**
   * A column that joins the end of the shape must be NULL in every row to leave images alone. The
   * trigger cannot tell a new column from one that was only altered, and errs towards a new read.
   */
  private boolean imagesChanged(Definition table, Set<String> denied) {
    return cause == Cause.VALUES
        || cause == Cause.COLUMN_DROPPED
        || added(table, denied).stream()
            .anyMatch(attribute -> attribute.filled() || maySurface(table, denied));
  }

  /**
   * As {@link Shape#added}. A transaction that has written none of the table's columns may hold no
   * lock on it, and its definition may be older than another's DDL.
   */
  private @Nullable List<Shape.Added> initials(Definition table, Set<String> denied) {
    boolean onlyAlters =
        switch (cause) {
          case COLUMN_DROPPED -> true;
          case DEFINITION, DEFAULT_DROPPED ->
              table.attributes().stream().anyMatch(Attribute::written);
          default -> false;
        };
    List<Attribute> added = added(table, denied).reversed();
    if (!onlyAlters
        || added.stream()
            .anyMatch(column -> column.hasUnknownValue() || maySurface(table, denied))) {
      return null;
    }
    return added.stream()
        .map(column -> new Shape.Added(column.number(), column.initial()))
        .toList();
  }

  private boolean maySurface(Definition table, Set<String> denied) {
    boolean hidesGenerated = !table.logsGenerated() || !table.withheld(denied).isEmpty();
    return cause == Cause.DEFAULT_DROPPED && hidesGenerated;
  }

  private static List<Attribute> added(Definition table, Set<String> denied) {
    return table.captured(denied).reversed().stream().takeWhile(Attribute::recent).toList();
  }
}
