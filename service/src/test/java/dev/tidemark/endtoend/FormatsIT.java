package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.audit.Checkers;
import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Verdict;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.RigBuilder;
import dev.tidemark.testing.TestSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FormatsIT {
  @ParameterizedTest
  @EnumSource
  void everyFormatIsExactThroughAFailoverAndARepair(TestSource.Kind kind) {
    RigBuilder plan =
        Rig.on(kind)
            .set("output.topics", "shared")
            .set("output.tombstones", true)
            .set("copy.chunk_mb", 0.1);
    List<Table> tables = new ArrayList<>();
    for (String format : List.of("json", "debezium", "arrow")) {
      List<Table> three =
          List.of(
              new Table(format + "_keyed", RowShape.ORDER, Layout.KEYED, 4_000, 1),
              new Table(format + "_laned", RowShape.LEDGER, Layout.REPEATING, 10_000, 1),
              new Table(format + "_heap", RowShape.LEGACY, Layout.REPEATING_HEAP, 2_000, 0.2));
      three.forEach(table -> plan.set("tables.\"" + table.tableName() + "\".format", format));
      plan.set("tables.\"public." + format + "_laned\".partitions", 3);
      plan.set("tables.\"public." + format + "_laned\".exclude_columns", List.of("memo"));
      tables.addAll(three);
    }
    try (Rig rig = plan.tables(tables).build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();
      rig.watch().mergerOf(tables.getLast()).kill();
      rig.assertExact();

      rig.killNodes();
      rig.awaitWrites(3_000);
      rig.stopLoad();
      rig.checker().awaitLog();
      rig.source().expireLog();
      rig.startLoad(2_000);
      rig.startNodes();
      assertThat(rig.assertExact().gaps()).isEqualTo(tables.size());

      rig.stopLoad();
      long rows = rig.assertExact().rows();
      try (Checker late = Checkers.start(rig.config(), rig.directory(), Checker.Mode.DIGEST)) {
        Verdict digests = late.check(Programs.PATIENCE);
        assertThat(digests.findings()).isEmpty();
        assertThat(digests.rows()).isEqualTo(rows);
      }
    }
  }
}
