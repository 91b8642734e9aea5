package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class RequiredRequestsTest {
  private final ApiVersionsResponseData offered = stockBroker();

  @Test
  void aStockBrokerLacksNothing() {
    assertThat(RequiredRequests.shortfall(offered)).isEmpty();
  }

  @Test
  void eachMissingRequestIsNamed() {
    remove(ApiKeys.DELETE_RECORDS);
    remove(ApiKeys.DESCRIBE_PRODUCERS);

    assertThat(RequiredRequests.shortfall(offered).orElseThrow())
        .contains("(DescribeProducers, DeleteRecords)");
  }

  @Test
  void aRequestThatIsTooOldOrTooNewIsNamed() {
    offered.apiKeys().find(ApiKeys.PRODUCE.id).setMaxVersion((short) 6);
    offered.apiKeys().find(ApiKeys.FETCH.id).setMinVersion((short) 11);

    assertThat(RequiredRequests.shortfall(offered).orElseThrow())
        .contains("(Produce in version 7, Fetch in version 10)");
  }

  @Test
  void whatFencingNeedsIsNamed() {
    offered.apiKeys().find(ApiKeys.INIT_PRODUCER_ID.id).setMaxVersion((short) 2);
    remove(ApiKeys.LIST_TRANSACTIONS);

    assertThat(RequiredRequests.shortfall(offered).orElseThrow())
        .contains("(InitProducerId in version 3, ListTransactions)");
  }

  @Test
  void aServerThatTellsNoTopicIdsIsRefused() {
    offered.apiKeys().find(ApiKeys.METADATA.id).setMaxVersion((short) 9);

    assertThat(RequiredRequests.shortfall(offered).orElseThrow())
        .contains("(Metadata in version 10)");
  }

  @Test
  void requestsThatOnlySpeedUpARecoveryMayBeMissing() {
    remove(ApiKeys.WRITE_TXN_MARKERS);
    remove(ApiKeys.ALTER_PARTITION_REASSIGNMENTS);

    assertThat(RequiredRequests.shortfall(offered)).isEmpty();
  }

  private void remove(ApiKeys request) {
    offered.apiKeys().remove(offered.apiKeys().find(request.id));
  }

  private static ApiVersionsResponseData stockBroker() {
    ApiVersionsResponseData all = new ApiVersionsResponseData();
    for (ApiKeys request : ApiKeys.brokerApis()) {
      all.apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(request.id)
                  .setMinVersion(request.oldestVersion())
                  .setMaxVersion(request.latestVersion()));
    }
    return all;
  }
}
