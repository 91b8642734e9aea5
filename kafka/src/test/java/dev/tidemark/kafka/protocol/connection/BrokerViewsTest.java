package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class BrokerViewsTest {
  private final BrokerViews views = new BrokerViews();

  @Test
  void oneBrokersWordOutranksAnyNumberThatAreCutOffAndListEverybody() {
    IntStream.range(0, 4).forEach(broker -> lists(broker, 0, 1, 2, 3));
    assertThat(views.lost()).isEmpty();

    lists(0, 0);

    assertThat(views.lost()).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void aBrokerThatWasCutOffWhileAnotherWasAwayCannotKeepThatOneOut() {
    lists(1, 0, 1);
    lists(0, 0, 2);
    lists(2, 0, 2);

    assertThat(views.lost()).containsExactly(1);
  }

  @Test
  void aBrokerIsBackOnceEveryListHasIt() {
    lists(0, 0, 1, 2);
    lists(0, 0, 1);
    lists(1, 0, 1);
    lists(0, 0, 1, 2);
    assertThat(views.lost()).containsExactly(2);
    assertThat(views.listed()).map(Node::id).containsExactly(0, 1, 2);

    lists(1, 0, 1, 2);

    assertThat(views.lost()).isEmpty();
  }

  @Test
  void theWordOfABrokerThatHasFallenSilentOrIsFencedCountsNoMore() {
    lists(0, 0, 1, 2);
    lists(0, 0);
    views.wasSilent(0, 0);
    assertThat(views.lost()).isEmpty();

    lists(1, 0);
    lists(2);
    assertThat(views.lost()).isEmpty();
  }

  @Test
  void newClientsBeginAtLivingBrokersTooAndAvoidALostOneUntilItReturns() {
    String configured = "b1:9092, balancer:9092";
    assertThat(views.bootstrap(configured)).isEqualTo("b1:9092,balancer:9092");
    lists(1, 0, 1);
    lists(0, 0);
    assertThat(views.bootstrap(configured)).isEqualTo("b0:9092,balancer:9092");

    lists(0, 0, 1);

    assertThat(views.bootstrap(configured)).isEqualTo("b0:9092,b1:9092,balancer:9092");
  }

  @Test
  void aBrokerIsUnreachedAfterTenSecondsOfSilenceInWhichAllOthersListIt() {
    lists(0, 0, 1);
    views.wasSilent(1, 0);
    views.wasSilent(1, 9_999);
    assertThat(views.unreached()).isEmpty();
    views.wasSilent(1, 10_000);
    assertThat(views.unreached()).map(Node::id).contains(1);

    lists(0, 0);
    assertThat(views.unreached()).isEmpty();
    lists(0, 0, 1);
    views.wasSilent(1, 30_000);
    assertThat(views.unreached()).isEmpty();
  }

  @Test
  void noBrokerIsUnreachedWhileNoneAnswers() {
    lists(0, 0, 1);
    views.wasSilent(1, 0);
    views.wasSilent(0, 0);
    views.wasSilent(1, 20_000);

    assertThat(views.unreached()).isEmpty();
  }

  private void lists(int broker, int... listed) {
    views.answered(
        broker, IntStream.of(listed).mapToObj(id -> new Node(id, "b" + id, 9092)).toList());
  }
}
