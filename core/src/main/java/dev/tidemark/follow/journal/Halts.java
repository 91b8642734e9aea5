package dev.tidemark.follow.journal;

import dev.tidemark.follow.journal.Catalog.Binding;
import java.util.function.Predicate;

/** How every detector of a lost history answers it, and how every role heeds that. */
public final class Halts {
  private Halts() {}

  /**
   * Records the halt, and returns the exception with which its detector ends. If a recovery has
   * come since, the finding may be out of date. It is then left to the detector's next run.
   *
   * @param seen the binding under which the detector began
   */
  public static HaltedException raise(Catalog catalog, Binding seen, Halt halt) {
    Binding now = catalog.binding().orElseThrow();
    while (now.epoch() == seen.epoch() && now.history().seqBase() == seen.history().seqBase()) {
      Halt both = now.halt().map(earlier -> earlier.and(halt)).orElse(halt);
      if (both.equals(now.history().halt())) {
        break;
      }
      now = catalog.bind(now.with(now.history().with(both)));
    }
    return new HaltedException(halt);
  }

  /** Throws if the binding has such a halt. */
  public static void heed(Binding binding, Predicate<Halt> concerns) {
    Halt halt = binding.history().halt();
    if (halt != null && concerns.test(halt)) {
      throw new HaltedException(halt);
    }
  }
}
