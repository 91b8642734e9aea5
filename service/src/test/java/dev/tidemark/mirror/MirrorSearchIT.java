package dev.tidemark.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A random search of what a mirror with {@code --keep-dropped} makes of a {@link RandomFamily}. Set
 * {@code -Dseeds} for a longer one.
 */
class MirrorSearchIT {
  private int keptUnderTheRoot;

  @Test
  void aRootHasEachRowOnceWithItsOwnValuesAndNoKeptValueIsLost() {
    try (PostgresServer server = PostgresServer.start()) {
      for (int seed = 0; seed < Integer.getInteger("seeds", 30); seed++) {
        try (FedMirror mirror = new FedMirror(server, true)) {
          search(seed, mirror);
        }
      }
    }
    assertThat(keptUnderTheRoot).isGreaterThan(100);
  }

  private void search(int seed, FedMirror mirror) {
    Random random = new Random(seed);
    RandomFamily family = new RandomFamily(random, mirror);
    mirror.cut();
    mirror.execute(
        "CREATE VIEW report AS SELECT k FROM t; CREATE INDEX mine ON t (k); GRANT SELECT (k) ON t TO pg_monitor");
    for (int commit = 0; commit < 12; commit++) {
      IntStream.range(0, 1 + random.nextInt(5)).forEach(_ -> family.step());
      if (random.nextInt(4) == 0) {
        mirror.commitWithNoCut();
        mirror.restart();
        continue;
      }
      mirror.cut();
      family.steps.add("cut");
      String course = "seed " + seed + ": " + family.steps + " " + mirror.log;
      checkTheRoot(family, mirror, course);
      checkKeptValues(family, mirror, course);
    }
  }

  private void checkTheRoot(RandomFamily family, FedMirror mirror, String course) {
    assertThat(mirror.rows("SELECT name, error FROM tidemark_mirror.tables WHERE NOT exact"))
        .as(course)
        .isEmpty();
    assertThat(mirror.flawsOfRoot("t")).as(course).isEmpty();
    assertThat(
            mirror.rows(
                "SELECT to_regclass('mine'), has_column_privilege('pg_monitor', 't', 'k', 'SELECT')"))
        .as(course)
        .containsExactly("(mine,t)");
    List<Integer> leaves = mirror.texts("TABLE report").stream().map(Integer::valueOf).toList();
    assertThat(leaves).as(course).doesNotHaveDuplicates();
    for (RandomFamily.Leaf leaf : family.attached) {
      assertThat(leaves).as(course).contains(leaf.number);
    }
    List<RandomFamily.Leaf> shown = new ArrayList<>(family.attached);
    family.dropped.stream().filter(leaf -> leaves.contains(leaf.number)).forEach(shown::add);
    assertThat(shown).as(course).hasSameSizeAs(leaves);
    keptUnderTheRoot += shown.size() - family.attached.size();
    family.columns.forEach((column, name) -> {
      List<String> expected =
          shown.stream()
              .map(leaf ->
                  "(%d,%s)"
                      .formatted(
                          leaf.number,
                          leaf.filled.contains(column)
                              ? RandomFamily.valueOf(leaf.number, column)
                              : ""))
              .toList();
      assertThat(mirror.rows("SELECT k, " + name + " FROM t"))
          .as("%s in %s", name, course)
          .containsExactlyInAnyOrderElementsOf(expected);
    });
  }

  /** Under the root or outside it, a value may go only with its column. */
  private static void checkKeptValues(RandomFamily family, FedMirror mirror, String course) {
    List<String> kept = new ArrayList<>();
    for (String table : mirror.texts("SELECT relation::text FROM tidemark_mirror.dropped")) {
      kept.addAll(
          mirror.texts("SELECT value FROM " + table + " kept, jsonb_each_text(to_jsonb(kept))"));
    }
    for (RandomFamily.Leaf leaf : family.dropped) {
      leaf.filled.stream()
          .filter(family.columns::containsKey)
          .forEach(column ->
              assertThat(kept)
                  .as(course)
                  .contains(Long.toString(RandomFamily.valueOf(leaf.number, column))));
    }
  }
}
