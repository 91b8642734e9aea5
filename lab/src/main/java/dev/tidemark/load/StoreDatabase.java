package dev.tidemark.load;

import dev.tidemark.store.client.StoreClient;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A store, and the ids of its tables, which are listed once for all connections. */
final class StoreDatabase implements Database {
  private final String url;
  private volatile Listing listing = new Listing("", Map.of());

  private record Listing(String identity, Map<String, Long> relations) {}

  StoreDatabase(String url) {
    this.url = url;
  }

  @Override
  public Client connect() {
    return new StoreWriter(url, this);
  }

  @Override
  public int writersFor(double writesPerSecond) {
    return Math.clamp((long) (writesPerSecond / 600), 4, 200);
  }

  /** Lists the tables anew. */
  synchronized Map<String, Long> list(StoreClient store) {
    Map<String, Long> relations = new HashMap<>();
    store.list().stream()
        .filter(table -> table.schema().equals("public"))
        .forEach(table -> relations.put(table.name(), table.relation()));
    listing = new Listing(store.identity(), relations);
    return relations;
  }

  /** Null if there is no such table. */
  @Nullable Long relation(StoreClient store, String name) {
    Long known = known(store, name);
    if (known != null) {
      return known;
    }
    synchronized (this) {
      known = known(store, name);
      return known != null ? known : list(store).get(name);
    }
  }

  private @Nullable Long known(StoreClient store, String name) {
    Listing current = listing;
    return current.identity.equals(store.identity()) ? current.relations.get(name) : null;
  }

  /** Makes the next look-up list the tables, because some have gone or changed their names. */
  void forget() {
    listing = new Listing("", Map.of());
  }
}
