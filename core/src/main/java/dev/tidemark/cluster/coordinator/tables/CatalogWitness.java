package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.source.Session;

/**
 * Has the source keep how far the catalog has come. A Kafka that is lost or restored as a whole
 * agrees with itself, so nothing in it shows that exclusions or an epoch have been forgotten.
 */
final class CatalogWitness {
  private final Session session;
  private final Catalog catalog;
  private long noted = -1;

  CatalogWitness(Session session, Catalog catalog) {
    this.session = session;
    this.catalog = catalog;
  }

  /** Throws if the catalog has gone back. To be called before tables are placed or started. */
  void compare() {
    if (noted < 0) {
      noted = session.noteCatalogReach(0);
      catalog.expect(noted);
    }
    long reach = catalog.reach();
    if (reach > noted && !awaitsRelay(reach)) {
      noted = session.noteCatalogReach(reach);
    }
  }

  /** The relay knows a backup of an earlier history by its note, so that must stand until then. */
  private boolean awaitsRelay(long reach) {
    return Catalog.isOfEarlierEpoch(noted, Catalog.epochOf(reach))
        && catalog.binding().filter(bound -> bound.boot() != session.boot()).isPresent();
  }
}
