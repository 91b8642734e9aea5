package dev.tidemark.source.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Layout;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import dev.tidemark.source.postgres.read.CopyText;
import dev.tidemark.source.postgres.setup.ServerChecks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The parts of the source that need no server. */
class PostgresTextTest {
  @Test
  void copyTextBecomesTheImageOfItsValuesAtAnyAlignment() {
    Random random = new Random(1);
    String alphabet = "\t\n\r\b\f\u000B\\N.abcdefghé";
    for (int trial = 0; trial < 20_000; trial++) {
      List<String> values = new ArrayList<>();
      List<String> cells = new ArrayList<>();
      for (int column = random.nextInt(5); column >= 0; column--) {
        StringBuilder value = new StringBuilder();
        StringBuilder cell = new StringBuilder();
        for (int left = random.nextInt(random.nextBoolean() ? 3 : 200); left > 0; left--) {
          int index = random.nextInt(alphabet.length());
          value.append(alphabet.charAt(index));
          cell.append(index < 7 ? "\\" + "tnrbfv\\".charAt(index) : alphabet.charAt(index));
        }
        boolean isNull = random.nextInt(4) == 0;
        values.add(isNull ? null : value.toString());
        cells.add(isNull ? "\\N" : cell.toString());
      }
      int lead = random.nextInt(9);
      int trail = random.nextInt(9);
      byte[] bytes =
          ("\t".repeat(lead) + String.join("\t", cells) + "\n" + "\\".repeat(trail))
              .getBytes(UTF_8);
      Slice line = new Slice(bytes, lead, bytes.length - lead - trail);

      assertThat(new CopyText(values.size()).image(line)).isEqualTo(Image.of(values));
    }
  }

  @Test
  void urlsKeepCredentialsOutOfAddressesAndErrors() {
    PostgresUrl url = new PostgresUrl("postgres://me:a%2Fb+c@[::1]/sales?sslmode=require");
    assertThat(url.address()).isEqualTo("[::1]:5432/sales");
    assertThat(url.properties())
        .isEqualTo(Map.of("user", "me", "password", "a/b+c", "sslmode", "require"));
    for (String bad : List.of("postgresql://me:hunter/2@host/db", "postgresql://me:hunter%@host")) {
      assertThatThrownBy(() -> new PostgresUrl(bad)).hasNoCause().hasMessageNotContaining("hunter");
    }
  }

  @Test
  void namesFitTheServerAndStayDistinct() {
    assertThat(Names.of("orders").object()).isEqualTo("tidemark_orders");
    List<Names> names =
        List.of("a-b", "a_b", "A_b", "x".repeat(39) + 1, "x".repeat(39) + 2).stream()
            .map(Names::of)
            .toList();
    assertThat(names).doesNotHaveDuplicates().allMatch(name -> name.object().matches("\\w{1,39}"));
    Names longest = names.getLast();
    assertThat(longest.application("n".repeat(99) + 1))
        .hasSize(63)
        .isNotEqualTo(longest.application("n".repeat(99) + 2));
  }

  @Test
  void refusesReleasesThatCanLoseANewlyPublishedTablesChanges() {
    assertThat(ServerChecks.version("160008").orElseThrow().remedy()).contains("16.10");
    assertThat(ServerChecks.version("160008").orElseThrow().fatal()).isTrue();
    assertThat(ServerChecks.version("160009").orElseThrow().fatal()).isFalse();
    assertThat(ServerChecks.version("160010")).isEmpty();
    assertThat(ServerChecks.version("180000")).isEmpty();
  }

  /** A layout is stored in checkpoints, so a release that computed another would copy again. */
  @Test
  void layoutsKeepTheirSavedValue() {
    Layout layout = new Layout();
    layout.add("id", 20, -1);
    assertThat(layout.value()).isEqualTo(2023501106);
  }
}
