package dev.tidemark.compatibility;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Debezium's PostgreSQL connector with its default settings, and what it has emitted. */
final class EmbeddedDebezium implements AutoCloseable {
  private final List<ChangeEvent<String, String>> events = new CopyOnWriteArrayList<>();
  private final DebeziumEngine<ChangeEvent<String, String>> engine;
  private volatile Throwable failure;

  EmbeddedDebezium(PostgresServer server, String decimals) {
    Properties settings = new Properties();
    settings.put("name", "reference");
    settings.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
    settings.put("offset.storage", "org.apache.kafka.connect.storage.MemoryOffsetBackingStore");
    settings.put("database.hostname", "127.0.0.1");
    settings.put("database.port", String.valueOf(server.port()));
    settings.put("database.user", "postgres");
    settings.put("database.dbname", "postgres");
    settings.put("plugin.name", "pgoutput");
    settings.put("publication.autocreate.mode", "filtered");
    settings.put("table.include.list", "public\\..*");
    settings.put("topic.prefix", Rig.NAME);
    settings.put("message.prefix.exclude.list", "tidemark_.*");
    settings.put("decimal.handling.mode", decimals);
    // The engine wraps headers in schemas, which a Kafka Connect worker does not.
    settings.put("header.converter.schemas.enable", "false");
    engine =
        DebeziumEngine.create(Json.class, Json.class, Json.class)
            .using(settings)
            .using((_, _, error) -> failure = error)
            .notifying(event -> events.add(event))
            .build();
    Thread.ofPlatform().daemon().start(engine);
  }

  List<Message> read(String topic) {
    if (failure != null) {
      throw new AssertionError("Debezium failed", failure);
    }
    return events.stream()
        .filter(event -> event.destination().equals(topic))
        .map(event -> Message.parse(event.key(), event.value(), headers(event)))
        .toList();
  }

  private static Map<String, String> headers(ChangeEvent<String, String> event) {
    Map<String, String> headers = new TreeMap<>();
    event
        .headers()
        .forEach(header -> headers.put(header.getKey(), String.valueOf(header.getValue())));
    return headers;
  }

  @Override
  public void close() throws IOException {
    engine.close();
  }
}
