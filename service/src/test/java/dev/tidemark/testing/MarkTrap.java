package dev.tidemark.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.mark.Mark;
import java.util.HexFormat;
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
    node.toSource().watch(() -> new Connection(this));
  }

  /** One connection's traffic. A session sends nothing until its last request is answered. */
  final class Connection implements TcpProxy.Watcher {
    private final MarkTrap trap;
    private volatile Mark.Low sent;
    private volatile Mark.Low answered;

    private Connection(MarkTrap trap) {
      this.trap = trap;
    }

    @Override
    public void passing(boolean request, byte[] bytes, int length) {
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
      String text = new String(bytes, 0, length, ISO_8859_1);
      if (find("Low", text) instanceof Mark.Low low) {
        trap.beforeLow(low);
        sent = low;
      } else if (find("High", text) instanceof Mark.High high) {
        trap.beforeHigh(high);
      }
    }

    /** A mark is JSON, which PostgreSQL's driver may send in hexadecimal. */
    private static Mark find(String kind, String text) {
      String opening = "{\"mark\":\"" + kind + '"';
      int hexStart = text.indexOf(HexFormat.of().formatHex(opening.getBytes(ISO_8859_1)));
      if (hexStart >= 0) {
        String hex = text.substring(hexStart).split("[^0-9a-f]", 2)[0];
        return find(kind, new String(HexFormat.of().parseHex(hex), ISO_8859_1));
      }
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
