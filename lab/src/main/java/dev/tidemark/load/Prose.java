package dev.tidemark.load;

import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.stream.Stream;

/**
 * Text such as people type: names, addresses and sentences, in which some words are far commoner.
 */
final class Prose {
  private static final List<Slice> WORDS =
      words(
          """
          the to and a of was is for in on we at not it that with has be by from this please will
          have customer order delivery been but they our driver as no pallet after before called
          shipment again invoice address today arrived missing still warehouse because damaged two
          could would when there about left needs customs tomorrow morning box container asked new
          wrong late refund week gate signed sent confirm number should held papers one only door
          credit label weight checked cannot found back truck office closed until friday monday
          replacement charge photo attached says their were loaded port vessel delayed storm broken
          seal wet carton short count three items returned sender collect afternoon booking changed
          account manager approved waiting answer phone reception dock forklift temperature chilled
          reading above limit inspection released duty paid twice corrected amount thanks urgent
          third time complaint apologised offered discount next rate quoted agreed insurance claim
          opened carrier denies responsibility tracking shows delivered neighbour nobody home street
          roadworks diverted depot overnight rescheduled between hours contact supplier packing list
          differs description hazardous declaration incomplete resubmitted cleared yesterday finally
          """);
  private static final List<Slice> SYLLABLES =
      words(
          """
          an ber ca del en fa gar hol is jo kar lin ma nor ol per qui ros san ta ul ver wil yan zu
          ri son ton ez ski li mo da ne vi chen berg ford ley ra
          """);
  private static final List<Slice> STREETS = words("Street Road Avenue Lane Quay Way Square");
  private static final List<Slice> DOMAINS = words("@example.com @example.org @mail.example.net");

  private Prose() {}

  static RowBuilder person(RowBuilder row) {
    return name(name(row).symbol(' '));
  }

  static RowBuilder mail(RowBuilder row) {
    return name(name(row).symbol('.')).number(row.below(100)).oneOf(DOMAINS);
  }

  static RowBuilder address(RowBuilder row) {
    name(row.number(1 + row.below(400)).symbol(' ')).symbol(' ').oneOf(STREETS).symbol(',');
    return name(row.symbol(' ').number(10_000 + row.below(90_000)).symbol(' '));
  }

  /** The logarithm of a word's rank is spread evenly, which is Zipf's law. */
  static RowBuilder sentences(RowBuilder row, int words) {
    for (int left = words; left > 0; left--) {
      int rank = (int) StrictMath.pow(WORDS.size(), row.below(10_000) / 1e4);
      row.text(WORDS.get(rank - 1));
      if (left == 1 || row.below(9) == 0) {
        row.symbol('.');
      }
      if (left > 1) {
        row.symbol(' ');
      }
    }
    return row;
  }

  private static RowBuilder name(RowBuilder row) {
    for (int left = 2 + row.below(2); left > 0; left--) {
      row.oneOf(SYLLABLES);
    }
    return row;
  }

  private static List<Slice> words(String text) {
    return Stream.of(text.strip().split("\\s+")).map(Slice::utf8).toList();
  }
}
