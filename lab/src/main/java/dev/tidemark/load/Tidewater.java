package dev.tidemark.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The tables of Tidewater Freight, the reference customer, at any scale. */
public final class Tidewater {
  public static final int TABLES = 4_000;

  /** The exponent of the power law of their sizes. */
  public static final double SKEW = 1.2;

  /** 700 in 4,000. */
  private static final int KEYLESS_PER_FORTY = 7;

  private static final int SMALLEST_ROWS = 10;

  private Tidewater() {}

  public static List<Table> tables(int count, long totalRows) {
    return tables(count, totalRows, RowShape.ORDER, SKEW);
  }

  /**
   * Tables whose sizes follow a power law and whose writes follow Zipf's law. The weights add up to
   * one. The largest tables are among the busiest, but not in the same order.
   */
  public static List<Table> tables(int count, long totalRows, RowShape keyed, double skew) {
    double sizes = 0;
    double weights = 0;
    for (int rank = 1; rank <= count; rank++) {
      sizes += Math.pow(rank, -skew);
      weights += 1.0 / rank;
    }
    long floor = Math.min(SMALLEST_ROWS, totalRows / Math.max(1, count));
    List<Table> tables = new ArrayList<>();
    int keyless = 0;
    for (int index = 0; index < count; index++) {
      int sizeRank = 1 + ((index | 7) < count ? index ^ 5 : index);
      double share = Math.pow(sizeRank, -skew) / sizes;
      long rows = floor + Math.round((totalRows - floor * count) * share);
      double weight = 1 / weights / (index + 1);
      String suffix = String.format(Locale.ROOT, "_%04d", index);
      if ((index + 39) * KEYLESS_PER_FORTY % 40 >= KEYLESS_PER_FORTY) {
        tables.add(new Table("orders" + suffix, keyed, Layout.KEYED, rows, weight));
        continue;
      }
      tables.add(
          switch (keyless++ % 3) {
            case 0 -> new Table("scan_log" + suffix, RowShape.SCAN, Layout.REPEATING, rows, weight);
            case 1 ->
                new Table("ledger_lines" + suffix, RowShape.LEDGER, Layout.REPEATING, rows, weight);
            default ->
                new Table(
                    "legacy_import" + suffix, RowShape.LEGACY, Layout.REPEATING_HEAP, rows, weight);
          });
    }
    return List.copyOf(tables);
  }

  /**
   * At scale one: 200,000 identical rows, 3 million rows with one chunk value, and a table of
   * 200,000 rows that takes a fifth of the writes, so that its windows are hot.
   */
  public static List<Table> hardCases(double scale) {
    return List.of(
        new Table("hard_duplicates", RowShape.SCAN, Layout.PILE, Math.round(200_000 * scale), 0.01),
        new Table("hard_tie", RowShape.SCAN, Layout.TIE, Math.round(3_000_000 * scale), 0.01),
        new Table(
            "hard_hot", RowShape.LEDGER, Layout.REPEATING, Math.round(200_000 * scale), 0.25));
  }

  /** Tables of equal size that share a fifth of the writes. Every other one is keyless. */
  public static List<Table> giants(int count, long totalRows) {
    List<Table> tables = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Layout layout = index % 2 == 0 ? Layout.KEYED : Layout.DISTINCT;
      tables.add(
          new Table("giant_" + index, RowShape.GENERATED, layout, totalRows / count, 0.25 / count));
    }
    return List.copyOf(tables);
  }
}
