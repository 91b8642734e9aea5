package dev.tidemark.store.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.Slice;
import java.util.Arrays;

/**
 * Makes the images of {@link GeneratedRows}, for one thread. A row depends on the seed and its id
 * alone, so any process can compute any part of a table. These bytes are a stored format: a store's
 * real writes lie on top of them.
 */
public final class RowGenerator {
  private static final byte[][] STATUSES =
      words("booked,collected,in_transit,at_depot,out_for_delivery,delivered,held,returned");
  private static final byte[][] STREETS =
      words(
          " Harbour Road, Mill Lane, Station Street, Quay Side, Foundry Way, Canal Walk,"
              + " Market Square, Orchard Close, Bridge End, Chapel Row, Ferry Approach,"
              + " Granary Wharf, Kiln Yard, Meadow Drive, Rope Walk, Signal Hill");
  private static final byte[][] TOWNS =
      words(
          " Rotterdam , Antwerp , Hamburg , Felixstowe , Valencia , Piraeus , Gdansk , Le Havre ,"
              + " Genoa , Gothenburg , Bremerhaven , Barcelona , Southampton , Aarhus , Trieste ,"
              + " Lisbon ");
  private static final byte[][] NOTE_WORDS =
      words(
          "leave ,with ,neighbour ,fragile ,pallet ,call ,before ,arrival ,rear ,entrance ,"
              + "customs ,cleared ,signature ,required ,keep ,upright ,chilled ,goods ,gate ,code ,"
              + "dock ,booking ,forklift ,needed ,partial ,load ,seal ,checked ,weekday ,only ,"
              + "invoice ,attached ");
  private static final byte[] LETTERS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".getBytes(UTF_8);
  private static final byte[] TIMESTAMP = "2020-00-00 00:00:00+00".getBytes(UTF_8);

  private final long seed;
  private final byte[] image = new byte[512];
  private int length;
  private int cellStart;
  private long state;

  public RowGenerator(long seed) {
    this.seed = seed;
  }

  /** The image of the row with this id, valid until the next call. */
  public Slice row(long id) {
    state = seed;
    state = random() ^ (id * 0xD1342543DE82EF95L);
    cellStart = 0;
    length = 1;
    long bits = random();
    number(id);
    endCell();
    number(1 + (bits & 0xFF) * (bits >>> 8 & 0xFF) / 128);
    endCell();
    number(1 + (bits >>> 16 & 0x3FFFFF));
    endCell();
    letters(random(), 12);
    letters(bits >>> 38, 4);
    endCell();
    word(STATUSES[(int) (bits >>> 61)]);
    endCell();
    amountAndTime(random());
    address(random());
    note(random());
    return new Slice(image, 0, cellStart);
  }

  private void amountAndTime(long bits) {
    number(bits & 0x1FFF);
    image[length++] = '.';
    twoDigits(length, (bits >>> 13 & 0x3FF) % 100);
    length += 2;
    endCell();
    image[length++] = (byte) ((bits >>> 23 & 3) == 0 ? 't' : 'f');
    endCell();
    int start = length;
    word(TIMESTAMP);
    int time = (int) (bits >>> 33);
    twoDigits(start + 2, 20 + time % 7);
    twoDigits(start + 5, 1 + time / 7 % 12);
    twoDigits(start + 8, 1 + time / 84 % 28);
    twoDigits(start + 11, time / 2352 % 24);
    twoDigits(start + 14, time / 56_448 % 60);
    twoDigits(start + 17, time / 3_386_880 % 60);
    endCell();
  }

  private void address(long bits) {
    number(1 + (bits & 0x1FF));
    word(STREETS[(int) (bits >>> 9 & 15)]);
    word(TOWNS[(int) (bits >>> 13 & 15)]);
    letters(bits >>> 17, 6);
    endCell();
  }

  /** One note in sixteen is NULL. The others stay under 127 bytes, so one byte holds the length. */
  private void note(long bits) {
    if ((bits & 15) != 0) {
      for (int shift = 4; shift < 59; shift += 5) {
        word(NOTE_WORDS[(int) (bits >>> shift & 31)]);
      }
      letters(random(), 12);
      endCell();
    }
  }

  private void endCell() {
    image[cellStart] = (byte) (length - cellStart);
    cellStart = length++;
  }

  private void word(byte[] word) {
    System.arraycopy(word, 0, image, length, word.length);
    length += word.length;
  }

  private void letters(long bits, int count) {
    for (int index = 0; index < count; index++) {
      image[length + index] = LETTERS[(int) (bits >>> (5 * index) & 31)];
    }
    length += count;
  }

  private void number(long value) {
    int digits = 1;
    for (long limit = 10; value >= limit; limit *= 10) {
      digits++;
    }
    long rest = value;
    for (int index = length + digits - 1; index >= length; index--) {
      image[index] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    length += digits;
  }

  private void twoDigits(int offset, long value) {
    image[offset] = (byte) ('0' + value / 10);
    image[offset + 1] = (byte) ('0' + value % 10);
  }

  private long random() {
    state += 0x9E3779B97F4A7C15L;
    long mixed = (state ^ (state >>> 32)) * 0xD6E8FEB86659FD93L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 32);
  }

  private static byte[][] words(String list) {
    return Arrays.stream(list.split(",")).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
  }
}
