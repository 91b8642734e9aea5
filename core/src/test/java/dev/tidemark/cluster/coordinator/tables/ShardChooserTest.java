package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardChooserTest {
  private static final long GIANT_BYTES = 80_000_000_000L;

  private final List<Listing> tables = new ArrayList<>();
  private final Map<TableName, Placement> placed = new HashMap<>();
  private int shardsForTopics;

  @Test
  void eachGiantHasItsShardsToItselfAlsoWhenTablesComeLater() {
    List<Listing> giants = list(5, GIANT_BYTES, 0);
    List<Listing> small = list(1_000, 100_000, 1_000);
    Set<Integer> taken = new HashSet<>();
    for (Listing giant : giants) {
      Set<Integer> own = place(64, List.of(giant), 26);
      assertThat(own).hasSize(11).noneMatch(taken::contains);
      taken.addAll(own);
    }
    assertThat(place(64, small, 1)).hasSize(9).noneMatch(taken::contains);
    assertThat(place(64, list(100, 0, 0), 1)).noneMatch(taken::contains);
  }

  @Test
  void theOtherTablesKeepSomeShardsHoweverManyGiantsThereAre() {
    List<Listing> giants = list(11, GIANT_BYTES, 0);
    List<Listing> small = list(100, 100_000, 1_000);
    Set<Integer> taken = place(32, giants.subList(0, 9), 6);
    assertThat(taken).hasSize(27);
    assertThat(place(32, giants.subList(9, 11), 6)).hasSizeGreaterThanOrEqualTo(2);
    assertThat(place(32, small, 1)).hasSizeGreaterThanOrEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "7, 7", "14, 16"})
  void aGiantLeavesTheShardsThatManyTopicsNeed(int needed, int got) {
    shardsForTopics = needed;
    List<Listing> giant = list(1, GIANT_BYTES, 0);
    List<Listing> small = list(4_000, 100_000, 1_000);
    assertThat(place(16, giant, 32)).hasSizeGreaterThanOrEqualTo(8);
    assertThat(place(16, small, 1)).hasSize(got);
  }

  @Test
  void inAPipelineOfFewShardsEveryTableMayUseAll() {
    List<Listing> giant = list(1, GIANT_BYTES, 0);
    List<Listing> small = list(100, 100_000, 1_000);
    assertThat(place(8, giant, 16)).hasSize(8);
    assertThat(place(8, small, 1)).hasSize(8);
  }

  @Test
  void aGiantThatIsInEveryShardLeavesThemAllToNewTables() {
    TableName name = list(1, GIANT_BYTES, 0).getFirst().name();
    placed.put(name, new Placement(name, "giant", false, IntStream.range(0, 16).boxed().toList()));
    assertThat(place(16, list(100, 100_000, 1_000), 1)).hasSize(16);
  }

  private List<Listing> list(int count, long bytes, long writes) {
    List<Listing> added =
        IntStream.range(tables.size(), tables.size() + count)
            .mapToObj(
                id -> new Listing(new TableName("s", "t" + id), id, bytes, bytes / 200, writes))
            .toList();
    tables.addAll(added);
    return added;
  }

  /** Returns the shards that these tables got. */
  private Set<Integer> place(int shards, List<Listing> homeless, int lanes) {
    ShardChooser chooser = new ShardChooser(shards, shardsForTopics, tables, placed);
    Set<Integer> used = new HashSet<>();
    for (Listing table : homeless) {
      List<Integer> chosen = chooser.place(table, lanes);
      placed.put(table.name(), new Placement(table.name(), table.name().toString(), false, chosen));
      used.addAll(chosen);
    }
    return used;
  }
}
