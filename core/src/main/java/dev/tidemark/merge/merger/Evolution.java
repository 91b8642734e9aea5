package dev.tidemark.merge.merger;

import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.encoding.Codecs;
import java.util.List;
import java.util.Optional;

/**
 * How a lane's rows get to other columns with none emitted again. See journal/evolve.md.
 *
 * @param next the capture of the lane's records once they have been altered
 */
record Evolution(Alteration alteration, Capture next) {

  /** Empty if the rows cannot be altered so. A new column that is not {@code added} gets NULL. */
  static Optional<Evolution> of(Capture old, Shape shape, List<Shape.Added> added) {
    return Alteration.between(old.shape(), shape, added)
        .flatMap(alteration ->
            old.altered(shape, alteration).map(next -> new Evolution(alteration, next)))
        .filter(_ -> !old.isLeftBy(shape))
        .flatMap(evolution -> evolution.inFormatOf(old));
  }

  /** What a start makes of the rows before it repairs them. */
  static Optional<Evolution> atStart(LaneOutput output, Capture start) {
    if (!start.settings().evolves() || !output.isStarted()) {
      return Optional.empty();
    }

    Capture old = output.capture();
    return of(old, start.shape(), List.of())
        .map(found -> found.asHeardUnder(old))
        .or(() -> byKey(old, start))
        .map(found ->
            new Evolution(
                found.alteration.notingReused(output.reusedNames(start.shape())), found.next));
  }

  /**
   * Where the columns' ids say nothing, but the same Kafka keys are to come. A sink that goes by
   * key would otherwise lose each of them until the copy brings it again.
   */
  private static Optional<Evolution> byKey(Capture old, Capture start) {
    Shape shape = start.shape();
    Capture next =
        new Capture(shape, old.placement(), old.settings(), List.of(), start.hashes())
            .withEvents(old.events());
    boolean keepsKeys =
        old.sinkKey().isPresent() && !old.isLeftBy(shape) && next.dealsByNamesOf(old);
    return Alteration.byNames(old.shape(), shape)
        .filter(_ -> keepsKeys && !Codecs.changesKeyBytes(old, next))
        .flatMap(alteration -> new Evolution(alteration, next).inFormatOf(old));
  }

  /**
   * What consumers hold afterwards. With no alter record, a sink that does not run the DDL itself
   * learns of a default or a new name only from a repair's updates.
   */
  private Evolution asHeardUnder(Capture old) {
    if (!old.settings().updatesSinks()) {
      return this;
    }
    return new Evolution(
        Alteration.unannounced(old.shape(), next.shape()).notingRetyped(old.shape(), next.shape()),
        next);
  }

  /**
   * Empty unless the log says all that this DDL has done to the lane's rows, and consumers learn
   * it.
   */
  static Optional<Evolution> logged(LaneState lane, Shape logged) {
    LaneOutput output = lane.output;
    Shape known = lane.table().capture().shape();
    List<Shape.Added> added = logged.added();
    if (added == null
        || !takesAlterations(lane)
        || !output.capture().shape().equals(known)
        || logged.wasWiderThan(known)
        || !output.reusedNames(logged).isEmpty()) {
      return Optional.empty();
    }
    Shape shape = logged.withLabelsOf(known.columns());
    return shape.onlyAlters(known)
        ? of(output.capture(), shape.bare(), added)
            .filter(found -> found.equals(found.asHeardUnder(output.capture())))
        : Optional.empty();
  }

  /** For DDL that is {@link #logged}. The lane goes on where it can, and else awaits a repair. */
  void follow(LaneState lane) {
    Capture old = lane.table().capture();
    Optional<Capture> table = old.altered(next.shape(), alteration);
    Fingerprint fingerprint = lane.fingerprint();
    if (fingerprint != null) {
      lane.setFingerprint(
          fingerprint.altered(old.shape(), next.shape(), lane.shard.transaction.txid()));
    }

    // Which of a large row's values are blobs depends on all its others.
    boolean isExact = !(alteration.changesImages() && lane.output.emitter.save().largeRows());
    LaneCopy copy = lane.copy();
    lane.output.alter(this);
    if (table.isPresent()
        && isExact
        && (copy == null ? lane.isLive() : copy.survives(table.get()))) {
      if (copy != null) {
        copy.partlyEmitted.alter(
            alteration.conversion(old.shape().names(), next.shape().names())::apply);
      }
      lane.goOnAltered(table.get());
    } else {
      lane.freeze(Recopy.SCHEMA);
      lane.setTable(old.with(next.shape(), List.of()));
    }
  }

  /** A failed table's topic stands still, and rows that are to go are not worth altering. */
  private static boolean takesAlterations(LaneState lane) {
    LaneOutput output = lane.output;
    return output.isStarted()
        && output.capture().settings().evolves()
        && output.count() instanceof Count.Exact
        && (lane.mirrorsItsTable() || lane.work() instanceof Work.Pending)
        && !output.rows().dropped();
  }

  /** Empty unless a later record can take each row away just as it was written. */
  private Optional<Evolution> inFormatOf(Capture old) {
    if (old.settings().format().hasAlter()) {
      // An old value is written alike under a new type of its kind.
      return Optional.of(this)
          .filter(_ ->
              alteration.retyped(old.shape(), next.shape()).entrySet().stream()
                  .allMatch(column -> column.getKey().kind() == column.getValue().kind()));
    }

    // With no alter record, a sink must find each row by a key that stays as it is.
    Alteration noted = alteration.notingRetyped(old.shape(), next.shape());
    return Optional.of(new Evolution(noted, next))
        .filter(_ ->
            noted.isEmpty() || (old.sinkKey().isPresent() && !Codecs.changesKeyBytes(old, next)));
  }
}
