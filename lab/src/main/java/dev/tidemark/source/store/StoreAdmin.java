package dev.tidemark.source.store;

import dev.tidemark.source.Session;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.Objections;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.StoreException;
import java.util.ArrayList;
import java.util.List;

/** Checks a store, and removes the pipeline's cursor from it. */
record StoreAdmin(StoreSource source, StoreUrl url, SourceOptions options) implements SourceAdmin {
  @Override
  public List<Problem> check() {
    List<Problem> problems = new ArrayList<>();
    try (Session session = source.connect("check")) {
      List<Long> relations =
          session.list().stream()
              .filter(table -> options.included().test(table.name()))
              .map(Session.Listing::relation)
              .toList();
      for (TableColumns table : session.columns(relations)) {
        for (String column : options.gates().lists().missing(table)) {
          problems.add(
              new Problem(
                  Objections.lacks(table.name(), column), "Correct exclude_columns.", false));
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
    try (StoreClient client = source.open("destroy")) {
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
}
