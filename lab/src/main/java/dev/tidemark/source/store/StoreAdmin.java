package dev.tidemark.source.store;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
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
