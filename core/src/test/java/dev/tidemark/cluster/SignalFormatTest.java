package dev.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.Claim;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.ClusterMessage.Ping;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A release must understand earlier ones, to know that their nodes are running. */
class SignalFormatTest {
  private static ClusterMessage saved(String json) {
    return ClusterMessage.decode(Slice.of(Envelope.seal(1, Slice.utf8(json))));
  }

  private static void check(ClusterMessage message, String json) {
    assertThat(saved(json)).isEqualTo(message);
    assertThat(ClusterMessage.decode(Slice.of(message.encode()))).isEqualTo(message);
  }

  @Test
  void anEarlierReleaseRefusesWhatThisOneSays() {
    Slice said = Slice.of(new ClusterMessage.Ping("a", 1).encode());

    assertThatThrownBy(() -> Envelope.open("a control message", 2, said))
        .hasMessageContaining("upgrade Tidemark on this node");
  }

  @Test
  void aBeat() {
    NodeReport vitals =
        new NodeReport(
            NodeReport.Reach.LOST,
            1,
            2,
            3,
            0,
            false,
            Map.of(),
            Map.of(7, 250),
            40,
            NodeReport.Fitness.STUCK,
            false,
            "why",
            null,
            Effort.NONE);
    check(
        new Beat(new NodeIdentity("a", "h", 9, null), 5, 6, ClusterMessage.Phase.LEAVING, vitals),
        """
        {"message":"Beat","who":{"id":"a","host":"h","pid":9,"http":null},"sentMillis":5,"heard":6,
         "phase":"LEAVING","vitals":{"reach":"LOST","probes":1,"readerSessions":2,
         "readerCapacity":3,"shardLoads":{"7":250},"relayLoad":40,"fitness":"STUCK","error":"why"}}\
        """);
  }

  @Test
  void aClusterState() {
    Assignment assignment =
        new Assignment("a", "b", List.of("a", "b"), Map.of("b", 3), 100, Map.of());
    check(
        new ClusterState(
            1,
            2,
            assignment,
            List.of("b"),
            null,
            2,
            NodeReport.Fitness.FIT,
            Map.of("a", 1),
            List.of("c"),
            "b",
            true,
            new Headroom(8, 9L, "x"),
            null,
            null),
        """
        {"message":"Decree","term":1,"number":2,"assignment":{"coordinator":"a","relay":"b",
         "mergers":["a","b"],"readers":{"b":3},"readBytesPerSecond":100},"deputies":["b"],
         "heir":null,"nodes":2,"draining":{"a":1},"dismissed":["c"],"prober":"b","prepared":true,
         "fittest":"FIT","headroom":{"bytes":8,"millis":9,"heldBy":"x"},"error":null}\
        """);
  }

  @Test
  void anElection() {
    check(new Ping("a", 4), "{\"message\":\"Ping\",\"node\":\"a\",\"sentMillis\":4}");
    check(new Claim(3, "a", 4), "{\"message\":\"Claim\",\"term\":3,\"node\":\"a\",\"basis\":4}");
  }

  @Test
  void aLetter() {
    MailboxMessage letter = new MailboxMessage("ab", 300, Slice.utf8("hi"));
    byte[] saved = Envelope.seal(1, Slice.of(HexFormat.of().parseHex("036162ac026869")));
    assertThat(letter.encode()).isEqualTo(saved);
    assertThat(MailboxMessage.decode(Slice.of(saved))).isEqualTo(letter);
    saved[2] ^= 1;
    assertThatThrownBy(() -> MailboxMessage.decode(Slice.of(saved)))
        .isInstanceOf(DamagedDataException.class);
  }
}
