package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.gate.GateRules;
import dev.tidemark.source.gate.Gates;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Records which columns a new pipeline's lists mean. Gates need the log, and that can be hours in
 * coming, as a new slot waits for every open transaction.
 */
public final class FirstSight {
  private static final long INTERVAL_MILLIS = 1000;

  private final Session session;
  private final Catalog catalog;
  private final Gates gates;
  private final CatalogWitness witness;
  private long dueMillis;

  public FirstSight(Session session, Config config, Catalog catalog) {
    this.session = session;
    this.catalog = catalog;
    gates = config.gates().in(catalog);
    witness = new CatalogWitness(session, catalog);
    dueMillis = config.excludesColumns() ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** Must precede each step that may place the first tables. Later ones do not go by names. */
  public void step(long nowMillis) {
    if (nowMillis < dueMillis) {
      return;
    }
    if (!Sizing.isNew(catalog.tables().values())) {
      dueMillis = Long.MAX_VALUE;
      return;
    }
    if (catalog
        .binding()
        .filter(bound -> !bound.identity().equals(session.identity()))
        .isPresent()) {
      return;
    }
    // A second sight would make a restored catalog as long as it was, and so hide the restore.
    witness.compare();
    GateRules rules = gates.latest();
    Set<Long> known =
        rules.view().histories().stream().map(GateHistory::relation).collect(Collectors.toSet());
    List<Long> restricted =
        session.list().stream()
            .filter(table -> gates.included().test(table.name()))
            .filter(table -> !gates.lists().of(table.name(), table.parents()).isEmpty())
            .map(Listing::relation)
            .filter(relation -> !known.contains(relation))
            .toList();
    List<GateHistory> records =
        restricted.isEmpty() ? List.of() : rules.sights(session.columns(restricted));
    if (!records.isEmpty()) {
      // One that does not stand has been overtaken by a gate, or by another node's sight.
      var _ = catalog.reviseGates(records);
      witness.compare();
    }
    dueMillis = nowMillis + INTERVAL_MILLIS;
  }
}
