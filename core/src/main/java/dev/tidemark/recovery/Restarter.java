package dev.tidemark.recovery;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Halt;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does for {@code on_lost_history = "restart"} what an operator would. It is the coordinator's. */
public final class Restarter {
  private static final Logger LOG = LoggerFactory.getLogger(Restarter.class);

  /** Shards find a common loss one by one, and are best started together. */
  private static final long INTERVAL_MILLIS = 2000;

  /** A run that has taken no step for so long was cut short. */
  private static final long PATIENCE_MILLIS = 60_000;

  private final Config config;
  private Optional<Binding> underWay = Optional.empty();
  private long movedMillis;
  private Optional<Halt> seen = Optional.empty();
  private long nextMillis = Long.MIN_VALUE;

  /** It lasts through the halt of the operator's own command, which must not be overtaken. */
  private boolean hasDeclined;

  public Restarter(Config config) {
    this.config = config;
  }

  public void step(NewEpoch epoch, long nowMillis) {
    if (nowMillis < nextMillis) {
      return;
    }
    nextMillis = nowMillis + INTERVAL_MILLIS;
    Optional<Halt> before = seen;
    seen = epoch.halt();
    boolean had = hasDeclined;
    hasDeclined =
        seen.isPresent()
            && (had || (config.excludesColumns() && seen.get().equals(Halt.LOST_CATALOG)));
    if (hasDeclined) {
      if (!had) {
        LOG.warn("Only the catalog knew which excluded columns were renamed, so nothing restarts");
      }
    } else if (!isAnotherAtWork(epoch, nowMillis)
        && seen.isPresent()
        && (seen.get().isOfAll() || seen.equals(before))) {
      Prospect prospect = epoch.prospect();

      if (prospect.halt().isPresent() && !prospect.needsOperator()) {
        LOG.warn(
            "As {}, {} tables are copied again", seen.get().reason(), prospect.copied().size());
        epoch.begin(prospect);
      }
    }
  }

  private boolean isAnotherAtWork(NewEpoch epoch, long nowMillis) {
    Optional<Binding> now = epoch.underWay();
    if (!now.equals(underWay)) {
      underWay = now;
      movedMillis = nowMillis;
    }
    return now.isPresent() && nowMillis < movedMillis + PATIENCE_MILLIS;
  }
}
