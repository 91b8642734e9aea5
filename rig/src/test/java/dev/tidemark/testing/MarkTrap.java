package dev.tidemark.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.source.postgres.log.MarkCipher;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Holds a reader's connection at its marks while a test acts, which places the test's writes
 * exactly. The nodes need no hook for this, as it happens on the wire.
 */
public interface MarkTrap {
  JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  /** The low mark has not reached the source. */
  default void beforeLow(Mark.Low low) {}

  /** The low mark is in the log, and the read has not begun. */
  default void afterLow(Mark.Low low) {}

  /** The rows are read and staged, and the high mark has not reached the source. */
  default void beforeHigh(Mark.High high) {}

  /** Applies to the connections that the rig's nodes open from now on. */
  default void setIn(Rig rig) {
    rig.nodes().forEach(this::setIn);
  }

  default void setIn(TestNode node) {
    node.toSource().watch(() -> new Connection(this, node));
  }

  /** One connection's traffic. A session sends nothing until its last request is answered. */
  final class Connection implements TcpProxy.Watcher {
    /** An encrypted mark, which PostgreSQL's driver sends in hexadecimal or after its length. */
    private static final Pattern ENCRYPTED =
        Pattern.compile("\\\\x(02[0-9a-f]+)|\0(?=(...)\2)", Pattern.DOTALL);

    private final MarkTrap trap;
    private final TestNode node;
    private volatile Mark.Low sent;
    private volatile Mark.Low answered;

    private Connection(MarkTrap trap, TestNode node) {
      this.node = node;
      this.trap = trap;
    }

    @Override
    public void passing(boolean request, byte[] bytes, int length) {
      String text = new String(bytes, 0, length, ISO_8859_1);
      if (!request) {
        answered = sent;
        return;
      }
      Mark.Low logged = answered;
      if (logged != null) {
        sent = null;
        answered = null;
        trap.afterLow(logged);
      }
      text += decrypted(text);
      if (find("Low", text) instanceof Mark.Low low) {
        trap.beforeLow(low);
        sent = low;
      } else if (find("High", text) instanceof Mark.High high) {
        trap.beforeHigh(high);
      }
    }

    private String decrypted(String request) {
      StringBuilder marks = new StringBuilder();
      byte[] bytes = request.getBytes(ISO_8859_1);
      for (Matcher found = ENCRYPTED.matcher(request); found.find(); ) {
        Slice mark =
            found.group(1) != null
                ? Slice.of(HexFormat.of().parseHex(found.group(1)))
                : Slice.of(
                    Arrays.copyOfRange(
                        bytes,
                        found.start() + 4,
                        found.start()
                            + 4
                            + Math.min(
                                bytes.length, ByteBuffer.wrap(bytes).getInt(found.start()))));
        // Other parameters can begin as a mark does.
        if (Envelope.isIntact(mark)) {
          new MarkCipher(node.markKey().bytes())
              .decrypt(mark)
              .ifPresent(plain -> marks.append(new String(plain.toArray(), ISO_8859_1)));
        }
      }
      return marks.toString();
    }

    /** A mark is JSON. */
    private static Mark find(String kind, String text) {
      String opening = "{\"mark\":\"" + kind + '"';
      int start = text.indexOf(opening);
      if (start < 0) {
        return null;
      }
      try (JsonParser parser = JSON.createParser(text.substring(start))) {
        return JSON.readValue(parser, Mark.class);
      }
    }
  }
}
