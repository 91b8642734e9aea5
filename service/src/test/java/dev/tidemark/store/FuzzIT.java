package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.protocol.Fields;
import dev.tidemark.store.protocol.LogBlock;
import dev.tidemark.store.protocol.LogSplitter;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.Wire;
import dev.tidemark.store.protocol.Wire.Kind;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bad bytes must be refused, and must never stop the store or reach its log. */
@Timeout(120)
class FuzzIT {
  private final Random random = new Random(1);

  @Test
  void aDamagedFrameOrLogBlockIsNeverTakenForData() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Wire writer = new Wire(new ByteArrayInputStream(new byte[0]), out);
    writer.write(Kind.DATA, row(1, 2, "three"));
    writer.flush();
    byte[] block = LogBlock.encode(7, 8, List.of(row(1, 2, "three")));

    for (int round = 0; round < 5_000; round++) {
      Wire reader = new Wire(new ByteArrayInputStream(mutate(out.toByteArray())), out);
      assertThatThrownBy(() -> reader.read(Wire.MAX_LOGIN_BYTES))
          .isInstanceOfAny(DamagedDataException.class, IOException.class);
      LogSplitter splitter = new LogSplitter(1);
      splitter.feed(Slice.of(mutate(block)));
      assertThat(nextUnlessDamaged(splitter)).isNull();
    }
  }

  @Test
  void wellFramedNonsenseLeavesTheStoreWhole(@TempDir Path directory) throws IOException {
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      RandomWrites writes = RandomWrites.create(store.client());
      long table = writes.relations().get(1);
      Set<Kind> answers = new HashSet<>();
      for (int round = 0; round < 1_500; round++) {
        answers.add(
            switch (round % 3) {
              case 0 -> send(store, Kind.COMMIT, mutate(writes.next(random).bytes().toArray()));
              case 1 -> send(store, Kind.COMMIT, definition(round));
              default -> send(store, Kind.JSON, mutateJson(request(table)));
            });
      }
      assertThat(answers).contains(Kind.COMMIT, Kind.FAILURE, Kind.JSON);

      store.restart();
      LoggedRows log = new LoggedRows(store.client());
      for (long relation : writes.relations()) {
        assertThat(store.rows(relation))
            .isEqualTo(log.rows(relation, store.client().look(0).visibility()));
      }
    }
  }

  @Test
  void aStrangerGetsNoMemoryAndNoData(@TempDir Path directory) throws IOException {
    try (EmbeddedStore store = new EmbeddedStore(directory);
        Socket socket = new Socket()) {
      socket.connect(StoreUrl.socketAddress(store.url().address()));
      Wire wire = new Wire(socket.getInputStream(), socket.getOutputStream());
      wire.read(Wire.MAX_LOGIN_BYTES);
      socket.getOutputStream().write(ByteBuffer.allocate(4).putInt(1 << 20).array());
      assertThat(wire.read(Wire.MAX_LOGIN_BYTES).kind()).isEqualTo(Kind.FAILURE);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static LogBlock nextUnlessDamaged(LogSplitter splitter) {
    try {
      return splitter.next();
    } catch (DamagedDataException e) {
      return null;
    }
  }

  private byte[] definition(int round) {
    ByteWriter out = new ByteWriter(64);
    out.writeByte(5);
    out.writeSized(
        Slice.of(mutateJson(new Operation.Create(EmbeddedStore.keyedSpec("t" + round)))));
    return out.toArray();
  }

  private Request request(long table) {
    Request.Read read = new Request.Read(table, List.of(1), List.of("0"), List.of("2"));
    List<Request> requests =
        List.of(
            read,
            new Request.BoundAfter(read, 3),
            new Request.Sample(table, List.of(0, 2), 4),
            new Request.ReadPiece(table, 1, 3),
            new Request.ReadLog(1, 0),
            new Request.Describe(List.of(table)),
            new Request.OpenCursor("name", true),
            new Request.Advance(Request.Step.LOG),
            new Request.JoinSnapshot(table, "none"));
    return requests.get(random.nextInt(requests.size()));
  }

  /** Replaces one value, so that most results still parse. */
  private byte[] mutateJson(Object message) {
    String json = Envelope.open("", 1, Slice.of(Envelope.sealJson(1, message))).text();
    var values =
        Pattern.compile("(?<=[:\\[])(\\d+|\"\\w*\"|true|false|\\[[\\d,]*])")
            .matcher(json)
            .results()
            .toList();
    var value = values.get(random.nextInt(values.size()));
    List<String> others =
        List.of("null", "-1", "0", "2", "2147483647", "\"\"", "\"JSON\"", "[]", "[null]", "{}");
    return Envelope.seal(
        1,
        Slice.utf8(
            json.substring(0, value.start())
                + others.get(random.nextInt(others.size()))
                + json.substring(value.end())));
  }

  private byte[] mutate(byte[] good) {
    if (random.nextInt(4) == 0) {
      return Arrays.copyOf(good, random.nextInt(good.length));
    }
    byte[] bad = good.clone();
    bad[random.nextInt(bad.length)] ^= (byte) (1 + random.nextInt(255));
    return bad;
  }

  /** Logs in, opens a snapshot, sends the frame and returns the kind of its answer. */
  private static Kind send(EmbeddedStore store, Kind kind, byte[] body) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(StoreUrl.socketAddress(store.url().address()));
      Wire wire = new Wire(socket.getInputStream(), socket.getOutputStream());
      wire.write(Kind.JSON, Fields.sealed(new Request.Login("fuzz", "")));
      wire.write(Kind.JSON, Fields.sealed(new Request.OpenSnapshot(0, null)));
      wire.write(kind, Slice.of(body));
      wire.flush();
      for (int earlier = 0; earlier < 3; earlier++) {
        assertThat(wire.read(Wire.MAX_FRAME_BYTES).kind()).isEqualTo(Kind.JSON);
      }
      return wire.read(Wire.MAX_FRAME_BYTES).kind();
    }
  }
}
