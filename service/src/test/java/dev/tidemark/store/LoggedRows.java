package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.client.LogHandler;
import dev.tidemark.store.client.LogReader;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.Visibility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The store's whole log, from which any read's rows can be worked out. */
final class LoggedRows implements LogHandler {
  /** With neither image, it is a truncate. */
  private record Event(long txid, long relation, Slice before, Slice after) {}

  private final List<Event> events = new ArrayList<>();
  private final Map<Long, Long> positions = new LinkedHashMap<>();
  private long current;

  LoggedRows(StoreClient client) {
    Reply.Status status = client.status();
    LogReader reader = client.log(status.logStart());
    while (reader.pos() < status.logEnd()) {
      reader.poll(this, 0);
    }
  }

  /** Each transaction's position, in log order. */
  Map<Long, Long> positions() {
    return positions;
  }

  /** Fails if the commits that are seen remove a row that they have not added. */
  Map<Slice, Long> rows(long relation, Visibility visibility) {
    Map<Slice, Long> rows = new HashMap<>();
    for (Event event : events) {
      if (event.relation == relation && visibility.sees(event.txid)) {
        if (event.before == null && event.after == null) {
          rows.clear();
        }
        if (event.before != null) {
          assertThat(rows.containsKey(event.before)).isTrue();
          rows.compute(event.before, (_, count) -> count == 1 ? null : count - 1);
        }
        if (event.after != null) {
          rows.merge(event.after, 1L, Long::sum);
        }
      }
    }
    return rows;
  }

  @Override
  public void begin(long pos, long txid, long commitMicros) {
    assertThat(positions.put(txid, pos)).as("a transaction id was used twice").isNull();
    current = txid;
  }

  @Override
  public void change(TableDefinition table, Slice before, Slice after) {
    events.add(new Event(current, table.relation(), copy(before), copy(after)));
  }

  @Override
  public void defined(TableDefinition table, TableDefinition.Cause cause) {
    if (cause == TableDefinition.Cause.TRUNCATED) {
      events.add(new Event(current, table.relation(), null, null));
    }
  }

  @Override
  public void message(String channel, Slice content) {}

  @Override
  public void commit() {}

  private static Slice copy(Slice image) {
    return image == null ? null : Slice.of(image.toArray());
  }
}
