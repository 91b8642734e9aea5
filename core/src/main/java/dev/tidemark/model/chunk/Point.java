package dev.tidemark.model.chunk;

import java.util.List;

/** A place on the value axis: one value per chunk column, or an end of the axis. */
public final class Point implements Comparable<Point> {
  /** Below every value. NULL lies here. */
  public static final Point BOTTOM = new Point(-1, List.of());

  public static final Point TOP = new Point(1, List.of());

  private final int end;
  private final List<Value> values;

  private Point(int end, List<Value> values) {
    this.end = end;
    this.values = values;
  }

  static Point of(List<Value> values) {
    return new Point(0, values);
  }

  @Override
  public int compareTo(Point other) {
    int order = Integer.compare(end, other.end);
    for (int index = 0; order == 0 && index < values.size(); index++) {
      order = values.get(index).compareTo(other.values.get(index));
    }
    return order;
  }
}
