package dev.tidemark.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.Slice;
import dev.tidemark.client.Change;
import dev.tidemark.mirror.Cells;
import dev.tidemark.mirror.MirrorSnapshot;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One table's rows in a mirror, plus its changes since, less its rows in the source. */
final class MirrorAudit implements AutoCloseable {
  /** Any longer value may be a blob, so each counts by its reference on both sides. */
  private static final int LONGEST_PLAIN_BYTES = 8 << 10;

  private final Shape shape;
  private final TableDifference balance;
  private final TableDifference.Part sum;
  private final List<String> flaws = new ArrayList<>();
  private long sourceRows;
  private @Nullable Token token;
  private @Nullable String obstacle;

  MirrorAudit(Shape shape, TableDifference balance) {
    this.shape = shape;
    this.balance = balance;
    sum = balance.new Part();
  }

  Shape shape() {
    return shape;
  }

  List<String> flaws() {
    return flaws;
  }

  long sourceRows() {
    return sourceRows;
  }

  void readMirror(MirrorSnapshot mirror) {
    mirror.read(shape.name().toString(), shape.names(), values -> sum.add(imageOf(values), 1));
  }

  /** {@code pace} is told of the bytes read. */
  void readSource(Session session, LongConsumer pace) {
    try (Snapshot snapshot = session.snapshot(shape)) {
      snapshot.read(
          List.of(),
          Range.ALL,
          image -> {
            sourceRows++;
            boolean isShort = image.length() <= LONGEST_PLAIN_BYTES;
            sum.add(isShort ? image : imageOf(Image.values(image, shape.columns().size())), -1);
            pace.accept(image.length());
          });
      token = snapshot.token();
    }
  }

  /** Takes a change that the mirror did not have yet. It counts if the source's read saw it. */
  void add(Change change) {
    if (token == null || (change.txid() != 0 && !token.sees(change.txid()))) {
      return;
    }
    if (change.txid() == 0
        || change.origin() != Change.Origin.SOURCE
        || (change.before() == null && change.after() == null)) {
      obstruct("it was emptied, altered or copied again while it was being verified");
      return;
    }
    add(change.before(), -change.count());
    add(change.after(), change.count());
  }

  private void add(@Nullable Map<String, Object> row, long count) {
    if (row != null) {
      List<@Nullable String> values = new ArrayList<>();
      for (String column : shape.names()) {
        Object value = row.get(column);
        values.add(value == null ? null : Cells.text(value));
      }
      sum.add(imageOf(values), count);
    }
  }

  /** Call it once, when all is in. */
  TableDifference finish() {
    sum.close();
    return balance;
  }

  void obstruct(String reason) {
    obstacle = reason;
  }

  /** Why this round says nothing of the table. */
  Optional<String> obstacle() {
    return Optional.ofNullable(obstacle);
  }

  boolean sawAllBelow(long txid) {
    return token != null && token.seesAllBelow(txid);
  }

  private static Slice imageOf(List<@Nullable String> values) {
    List<@Nullable String> cells = new ArrayList<>(values.size());
    values.forEach(value -> cells.add(value == null ? null : shortened(value)));
    return Image.of(cells);
  }

  private static String shortened(String value) {
    byte[] bytes = value.length() * 3L > LONGEST_PLAIN_BYTES ? value.getBytes(UTF_8) : null;
    if (bytes == null || bytes.length <= LONGEST_PLAIN_BYTES) {
      return value;
    }
    try {
      String hash = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
      return new Blob(hash, bytes.length).reference().text();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    balance.close();
  }
}
