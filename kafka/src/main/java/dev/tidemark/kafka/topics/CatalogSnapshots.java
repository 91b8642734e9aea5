package dev.tidemark.kafka.topics;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Adds up, for an upgrade, a catalog whose records nodes cannot read as they are. */
public final class CatalogSnapshots {
  private CatalogSnapshots() {}

  /** A record that could replace all others. Empty if the log's beginning has been lost. */
  public static Optional<Slice> of(
      BrokerClientPool brokerClients, Topics topics, UnaryOperator<Slice> convert) {
    CatalogReader reader = new CatalogReader(brokerClients, topics, convert);
    reader.readOn();
    return reader.lacksBeginning()
        ? Optional.empty()
        : Optional.of(reader.state().without(List.of(), reader.basis()).encode());
  }
}
