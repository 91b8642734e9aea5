package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Which root a table has at a position, by the records of the schemas topic. */
class RootsTest {
  private static final String LEDGER = "{\"schema\":\"public\",\"name\":\"ledger\"}";

  private final Roots roots = new Roots();

  @Test
  void aMovedTablesFormerPlacementHoldsOnlyUntilTheMoveThoughItIsReadLast() {
    describe(1, 200, LEDGER);
    describe(1, 300, "");
    describe(0, 50, "");
    describe(0, 100, LEDGER);

    assertThat(roots.at("public.t", 99)).isEmpty();
    assertThat(roots.at("public.t", 100)).contains(new Root("public", "ledger"));
    assertThat(roots.at("public.t", 299)).contains(new Root("public", "ledger"));
    assertThat(roots.at("public.t", 300)).isEmpty();
  }

  private void describe(int placement, long pos, String parents) {
    String record =
        "{\"table\":\"public.t\",\"lane\":0,\"placement\":%d,\"pos\":%d,\"parents\":[%s]}"
            .formatted(placement, pos, parents);
    roots.described(Json.parse(record.getBytes(UTF_8), "a schema"));
  }
}
