package dev.tidemark.mirror;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.client.Alteration;
import dev.tidemark.client.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows are that a lane has had since its last truncate, and what has become of their
 * columns. Lanes hear of a change of schema one by one, so each has its own account.
 *
 * @param layout the latest that it has heard of
 * @param slots the cells of its pending rows. If it is {@code stored}, the first of them are the
 *     stored table's columns. They are only added to, so an alter rewrites no row.
 * @param stored whether the stored table's rows of this lane are among its rows
 * @param pending the number of its {@link PendingRows}, or zero
 * @param end null unless its rows were taken back, and are to be kept
 * @param undescribed a column that one of its rows had and that row's schema lacked, as after Kafka
 *     has lost a schema. Its values could not be stored, so these rows are never shown.
 */
record LaneRows(
    int lane,
    Layout layout,
    List<Slot> slots,
    boolean stored,
    long pending,
    @Nullable End end,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String undescribed) {

  /**
   * One cell of a row.
   *
   * @param name null once the column has been dropped
   * @param fill what the rows have that are older than the column
   * @param retyped whether some rows may have values of a type that the column no longer has
   */
  record Slot(
      @Nullable String name,
      @Nullable String fill,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean retyped) {
    Slot(@Nullable String name, @Nullable String fill) {
      this(name, fill, false);
    }
  }

  /**
   * The truncate that took the rows back.
   *
   * @param describedPos from where their last columns held; zero if that is not known
   */
  record End(
      Change.Origin origin,
      long pos,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long describedPos) {}

  static LaneRows of(int lane, Layout layout, boolean stored) {
    return new LaneRows(lane, layout, slotsOf(layout), stored, 0, null, null);
  }

  private static List<Slot> slotsOf(Layout layout) {
    return layout.names().stream().map(name -> new Slot(name, null)).toList();
  }

  /** Whether its new rows could go into a table of this layout as they are. */
  boolean fits(Layout table) {
    return layout.equals(table) && slots.equals(slotsOf(table));
  }

  /** A column that is NULL in all earlier rows comes with no alter. */
  LaneRows under(Layout next) {
    return altered(new Alteration(List.of(), Map.of(), Map.of()), next);
  }

  private LaneRows withColumnsOf(Layout next) {
    List<Slot> all = new ArrayList<>(slots);
    Set<String> known =
        slots.stream().map(Slot::name).filter(Objects::nonNull).collect(Collectors.toSet());
    next.names().stream()
        .filter(name -> !known.contains(name))
        .forEach(name -> all.add(new Slot(name, null)));
    return new LaneRows(lane, next, all, stored, pending, end, undescribed);
  }

  LaneRows altered(Alteration alteration, Layout next) {
    List<Slot> all = new ArrayList<>();
    for (Slot slot : slots) {
      String name = slot.name;
      boolean goes = name == null || alteration.drop().contains(name);
      String renamed = goes ? null : alteration.rename().getOrDefault(name, name);
      boolean replaced = renamed != null && alteration.add().containsKey(renamed);
      boolean retyped =
          name != null && renamed != null && !typeOf(layout, name).equals(typeOf(next, renamed));
      all.add(new Slot(replaced ? null : renamed, slot.fill, slot.retyped || retyped));
    }
    alteration.add().forEach((name, value) -> all.add(new Slot(name, Cells.text(value))));
    return new LaneRows(lane, layout, all, stored, pending, end, undescribed).withColumnsOf(next);
  }

  /**
   * Whether it ended before a repair was sure to have replaced the column's values of a former
   * type.
   */
  boolean mayMixTypesIn(String column) {
    return end != null
        && end.origin() != Change.Origin.DROPPED
        && slots.stream().anyMatch(slot -> slot.retyped && column.equals(slot.name));
  }

  private static Optional<String> typeOf(Layout layout, String column) {
    return layout.column(column).map(Layout.Column::type);
  }

  LaneRows asStored() {
    return new LaneRows(lane, layout, slots, true, pending, end, undescribed);
  }

  LaneRows withPending(long number) {
    return new LaneRows(lane, layout, slots, stored, number, end, undescribed);
  }

  LaneRows ended(End truncate) {
    return new LaneRows(lane, layout, slots, stored, pending, truncate, undescribed);
  }

  LaneRows lacking(String column) {
    return new LaneRows(lane, layout, slots, stored, pending, end, column);
  }
}
