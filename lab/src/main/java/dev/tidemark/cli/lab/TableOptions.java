package dev.tidemark.cli.lab;

import dev.tidemark.config.ConfigException;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that choose the load's tables. */
final class TableOptions {
  @Option(names = "--tables", description = "Ordinary tables; 7 in 40 are keyless.")
  private int count = Tidewater.TABLES;

  @Option(names = "--rows", description = "Rows in all of them together, at the start.")
  private long rows = 1_000_000;

  @Option(names = "--shape", description = "The keyed tables' rows: order, prose, wide or narrow.")
  private RowShape shape = RowShape.ORDER;

  @Option(
      names = "--skew",
      description = "The exponent of the sizes' power law: 0 makes all tables alike.")
  private double skew = Tidewater.SKEW;

  @Option(
      names = "--hard-cases",
      paramLabel = "SCALE",
      description = "Size of the three hard cases: 1 is full, 0 is none.")
  private double hardCases = 1;

  List<Table> tables() {
    if (count < 0 || rows < 0 || !(skew >= 0) || !(hardCases >= 0)) {
      throw new ConfigException("--tables, --rows, --skew and --hard-cases must not be negative");
    }
    if (shape == RowShape.GENERATED) {
      throw new ConfigException("only --giants have generated rows");
    }
    List<Table> tables = new ArrayList<>(Tidewater.tables(count, rows, shape, skew));
    if (hardCases > 0) {
      tables.addAll(Tidewater.hardCases(hardCases));
    }
    return tables;
  }
}
