package dev.tidemark.journal;

import dev.tidemark.table.Placement;
import java.util.List;
import java.util.Optional;

/**
 * The few facts that outlive every node: the source that the pipeline is bound to, and where each
 * table lives. It only grows, and the first word on anything stands, so writers need no fencing.
 * Every call sees all that was added before it began.
 */
public interface Catalog {
  Optional<Binding> binding();

  /**
   * Returns the binding in force: this one, unless its epoch or a higher one was taken. It always
   * writes, so neither it nor a later call can be answered by a replica that was behind before it.
   */
  Binding bind(Binding binding);

  /** Every route ever added. All routes of a table have the placement of its first. */
  List<Route> routes();

  /** Adds routes, and returns them with the placements in force. */
  List<Route> add(List<Route> routes);

  /** The source at this address, with this identity, is in its {@code epoch}th history. */
  record Binding(String address, String identity, int epoch) {
    /** Stands in for a binding that was lost. The next relay begins a new epoch above it. */
    public static Binding unknown(int epoch) {
      return new Binding("", "", epoch);
    }

    public boolean isUnknown() {
      return identity.isEmpty();
    }

    /** Whether this is the same database, perhaps moved, or its replacement in the same place. */
    public boolean admits(String foundAddress, String foundIdentity) {
      return isUnknown() || identity.equals(foundIdentity) || address.equals(foundAddress);
    }
  }

  /**
   * A relation has had, or is about to have, the name of this placement's table. It is added before
   * the start mark that needs it is written. Mergers ignore changes that they do not need, so a
   * relay may follow every route it has heard of.
   */
  record Route(long relation, Placement placement) {}
}
