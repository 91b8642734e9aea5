package dev.tidemark.acceptance.consumer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.promises.Conduct;
import dev.tidemark.checker.consumer.Subscription;
import dev.tidemark.checker.evidence.Deadline;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Searches the bytes of all the pipeline's topics for excluded values. It knows no internal format,
 * so it also searches for published values, which shows that it could have found the others.
 */
public final class Eavesdropper implements AutoCloseable {
  private final History history;
  private final Subscription subscription;

  public Eavesdropper(String bootstrap, History history) {
    this.history = history;
    subscription =
        new Subscription(
            Map.of("bootstrap.servers", bootstrap),
            false,
            history.setup::owns,
            batch -> batch.forEach(this::search));
    subscription.start();
  }

  private void search(ConsumerRecord<byte[], byte[]> record) {
    String text = text(record);
    if (text.contains(Conduct.SECRET)) {
      history.topicsWithNotes.add(record.topic());
    }
    if (text.contains(Table.WITHHELD)) {
      history.topicsWithExcludedNotes.add(record.topic());
    }
  }

  static String text(ConsumerRecord<byte[], byte[]> record) {
    return record.value() == null ? "" : new String(record.value(), ISO_8859_1);
  }

  public void finish() throws Exception {
    subscription.readToEnd(new Deadline(Time.PATIENCE));
  }

  @Override
  public void close() {
    subscription.close();
  }
}
