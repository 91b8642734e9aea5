package dev.tidemark.source.store;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.StoreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The store, for one pipeline. Its cursor and the channel of its marks have the pipeline's name.
 */
public final class StoreSource implements Source {
  private final SourceOptions options;
  private final StoreUrl url;
  private final AtomicInteger sessions = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  public StoreSource(SourceOptions options) {
    this.options = options;
    this.url = StoreUrl.parse(options.url());
  }

  @Override
  public String address() {
    return url.address();
  }

  @Override
  public Session connect(String owner) {
    List<String> replicas = new ArrayList<>(url.replicas());
    Collections.rotate(replicas, sessions.getAndIncrement());
    return new StoreSession(
        open(owner), new Replicas(url, replicas, ownerName(options, owner)), options);
  }

  @Override
  public LogTail tail(String owner) {
    StoreClient client = open(owner);
    try {
      return Calls.get(() -> new StoreTail(client, options));
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  @Override
  public List<Problem> check() {
    List<Problem> problems = new ArrayList<>();
    try (Session session = connect("check")) {
      List<TableName> tables =
          session.list().stream().map(Session.Listing::name).filter(options.included()).toList();
      for (Description description : session.capture(tables)) {
        if (description instanceof Description.Refused refused) {
          problems.add(new Problem(refused.reason(), "Correct the table's settings.", false));
        }
      }
    } catch (SourceException e) {
      return List.of(
          new Problem(
              String.valueOf(e.getMessage()),
              "Start the store with `tidemark store`, or correct source.url.",
              true));
    }
    for (String replica : url.replicas()) {
      try {
        new StoreClient(url.at(replica), "check").close();
      } catch (StoreException e) {
        problems.add(
            new Problem(
                String.valueOf(e.getMessage()),
                "Start the replica; until then others serve its reads.",
                false));
      }
    }
    return problems;
  }

  @Override
  public String setUpScript() {
    return "-- The store needs no set-up. `tidemark destroy` removes the pipeline's cursor.\n";
  }

  @Override
  public List<String> destroy(boolean remove) {
    try (StoreClient client = open("destroy")) {
      Reply.Status status = Calls.get(client::status);
      if (!status.cursors().containsKey(options.pipeline())) {
        return List.of();
      }
      if (remove) {
        Calls.run(() -> client.dropCursor(options.pipeline()));
      }
      return List.of("cursor " + options.pipeline());
    }
  }

  /** Two pipelines may have nodes of one name. */
  static String ownerName(SourceOptions options, String owner) {
    return options.pipeline() + "/" + owner;
  }

  private StoreClient open(String owner) {
    return Calls.get(() -> new StoreClient(url, ownerName(options, owner)));
  }
}
