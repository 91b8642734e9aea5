package dev.tidemark.acceptance.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Table;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** Reads a record's headers. */
record Headers(ConsumerRecord<byte[], byte[]> record) {
  Lane lane() {
    return new Lane(Table.named(text("table")), (int) number("lane"));
  }

  /** Zero if it is absent. */
  long number(String name) {
    return text(name) == null ? 0 : Long.parseLong(text(name));
  }

  private String text(String name) {
    Header header = record.headers().lastHeader(name);
    return header == null ? null : new String(header.value(), UTF_8);
  }
}
