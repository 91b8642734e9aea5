package dev.tidemark.copy.planner;

import dev.tidemark.model.chunk.Point;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.ValueAxis;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A union of ranges on one table's value axis. They may overlap. */
final class RangeSet {
  private record Placed(Point from, Point to, Range range) {}

  private final ValueAxis axis;
  private final NavigableMap<Point, Placed> byStart = new TreeMap<>();

  RangeSet(ValueAxis axis) {
    this.axis = axis;
  }

  void add(Range range) {
    Placed placed = new Placed(axis.from(range), axis.to(range), range);
    byStart.merge(
        placed.from(), placed, (one, other) -> one.to().compareTo(other.to()) >= 0 ? one : other);
  }

  /** The parts of the range that lie outside the union, in order. */
  List<Range> gapsIn(Range range) {
    List<Range> gaps = new ArrayList<>();
    Point at = axis.from(range);
    Point end = axis.to(range);
    List<String> bound = range.from();
    for (Placed taken : byStart.headMap(end, false).values()) {
      if (taken.to().compareTo(at) > 0) {
        if (taken.from().compareTo(at) > 0) {
          gaps.add(new Range(bound, taken.range().from()));
        }
        at = taken.to();
        bound = taken.range().to();
      }
    }
    if (at.compareTo(end) < 0) {
      gaps.add(new Range(bound, range.to()));
    }
    return gaps;
  }
}
