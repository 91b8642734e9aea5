package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class AuditIT {
  private static final Table PLAIN = new Table("plain", RowShape.ORDER, Layout.KEYED, 500, 0.1);

  @Test
  void partsAgreeOnGeneratedTablesAndNoticeAWrongRow() {
    try (Rig rig =
        Rig.on(TestSource.Kind.STORE)
            .tables(Tidewater.giants(2, 250_000))
            .tables(PLAIN)
            .set("tables.\"public.giant_0\".partitions", 3)
            .set("tables.\"public.giant_0\".format", "arrow")
            .set("tables.\"public.giant_1\".exclude_columns", List.of("note"))
            .build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.awaitWrites(4_000);
      rig.stopLoad();
      long rows = rig.assertExact().rows();
      assertThat(rows).isGreaterThan(250_000);
      for (CommandResult part : audit(rig)) {
        assertThat(part.succeeded().out())
            .startsWith(String.format(Locale.ROOT, "exact: 3 tables, %,d rows", rows));
      }

      // An update that is in order and changes no count, so only the digest can show it.
      TopicAccess topics = new TopicAccess(rig);
      ObjectNode forged = (ObjectNode) topics.read(TopicAccess.of(PLAIN)).getLast();
      forged.put("seq", forged.get("seq").asLong() + 1).put("pos", forged.get("pos").asLong() + 1);
      forged.put("op", "update").put("count", 1).put("txid", 1).put("ts", 1);
      forged.putObject("before").put("id", 1);
      forged.putObject("after").put("id", 2);
      topics.forge(PLAIN, forged);
      for (CommandResult part : audit(rig, "--delete-checked")) {
        assertThat(part.code()).isOne();
        assertThat(part.out()).contains("public.plain: the digests differ").doesNotContain("giant");
      }
      assertThat(topics.read(TopicAccess.of(PLAIN))).isEmpty();
    }
  }

  private static List<CommandResult> audit(Rig rig, String... options) {
    List<CompletableFuture<CommandResult>> parts = new ArrayList<>();
    for (int part = 0; part < 2; part++) {
      List<String> line = new ArrayList<>(List.of(options));
      line.addAll(List.of("--parts=2", "--part=" + part, "--quiet-seconds=1"));
      parts.add(
          CompletableFuture.supplyAsync(
              () -> rig.run("audit", line.toArray(String[]::new)), Thread.ofPlatform()::start));
    }
    return parts.stream().map(CompletableFuture::join).toList();
  }
}
