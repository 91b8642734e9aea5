package dev.tidemark.source.postgres.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A transaction has changed each of 2,000 tables once, and two of them cannot be sent. */
class SendableTablesTest {
  private static final Set<Long> FAILING = Set.of(70L, 1500L);
  private static final String USUAL = "usual";

  private final List<List<String>> trials = new ArrayList<>();

  @Test
  void groupsKeepTheNamesOfALargeMigrationFew() {
    List<Single> singles = singles("");

    SendableTables tables = search(singles, true);

    assertThat(tables.sent()).hasSize(1998).doesNotContainAnyElementsOf(FAILING);
    assertThat(trials).allMatch(names -> names.size() <= 64).hasSizeLessThan(60);
    assertThat(tables.publications()).hasSize(30 + 2 * 63);
  }

  @Test
  void partitionsOfVersion14AreCountedByOneNameAtATime() {
    SendableTables tables = search(singles("$alone"), false);

    assertThat(tables.sent()).hasSize(1998).doesNotContainAnyElementsOf(FAILING);
    assertThat(trials.subList(1, trials.size()))
        .allMatch(names -> names.size() == 1)
        .hasSize(32 + 2 * 64);
  }

  @Test
  void aReadingThatLacksAPartitionsChangeDoesNotCount() {
    SendableTables tables = search(singles("$alone"), false);

    tables.begin();
    tables.sent().stream().skip(1).forEach(tables::changed);
    assertThat(tables.lacksChanges()).isTrue();

    tables.begin();
    tables.sent().forEach(tables::changed);
    assertThat(tables.lacksChanges()).isFalse();
  }

  private static List<Single> singles(String suffix) {
    return LongStream.range(0, 2000)
        .mapToObj(n -> new Single("single" + n + suffix, n, 1, false, true, "group" + n / 64))
        .toList();
  }

  private SendableTables search(List<Single> singles, boolean skipsMissing) {
    SendableTables tables = new SendableTables(singles, 1, List.of(USUAL), skipsMissing);
    while (tables.isSearching()) {
      trials.add(tables.publications());
      if (read(tables, singles, Set.copyOf(tables.publications()))) {
        tables.passed();
      } else {
        tables.failed();
      }
    }
    return tables;
  }

  private static boolean read(SendableTables tables, List<Single> singles, Set<String> names) {
    tables.begin();
    for (Single one : singles) {
      if (names.contains(USUAL) || names.contains(one.name()) || names.contains(one.group())) {
        tables.described(one.relation());
        if (FAILING.contains(one.relation())) {
          return false;
        }
        tables.changed(one.relation());
      }
    }
    return true;
  }
}
