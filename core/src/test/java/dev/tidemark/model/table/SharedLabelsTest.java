package dev.tidemark.model.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Thousands of tables can have columns of one enum with hundreds of labels. */
class SharedLabelsTest {
  private static final Fingerprint.Label CAIRO = new Fingerprint.Label(1, 2, 3);
  private static final Fingerprint.Label LIMA = new Fingerprint.Label(4, 5, 6);

  @Test
  void fingerprintsThatAreReadApartShareTheirLabels() {
    Fingerprint first = read(List.of(CAIRO, LIMA));
    Fingerprint second = read(List.of(CAIRO, LIMA));
    Fingerprint fewer = read(List.of(LIMA));

    assertThat(second.labels()).containsExactly(CAIRO, LIMA).isSameAs(first.labels());
    assertThat(fewer.labels()).singleElement().isSameAs(first.labels().getLast());
  }

  @Test
  void columnsAndFingerprintsShareTheTextsOfLabels() {
    Fingerprint.Enumeration found = read(List.of(CAIRO, LIMA)).enums().getFirst();
    Column column =
        new Column(
            "zone", "zone", Column.Kind.TEXT, Column.Order.LABELS, true, List.of("Cairo", "Lima"));

    assertThat(column.labels()).containsExactly("Cairo", "Lima").isSameAs(found.labels());
  }

  private static Fingerprint read(List<Fingerprint.Label> labels) {
    var zones = new Fingerprint.Enumeration(List.of("zone"), List.of("Cairo", "Lima"));
    var taken = new Fingerprint(1, 1, 0, List.of(), List.of(), labels, 0, List.of(zones), 0);
    return Envelope.openJson(
        "a fingerprint", 1, Slice.of(Envelope.sealJson(1, taken)), Fingerprint.class);
  }
}
