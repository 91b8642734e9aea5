package dev.tidemark.source.gate;

import java.util.List;

/** Why the log defines a table. */
public sealed interface Occasion {
  /** The source says so by itself. */
  enum Logged implements Occasion {
    /** The table is new, or new under its name. */
    ARRIVAL,
    ALTERATION
  }

  /**
   * The coordinator or an operator has asked for it. A source logs this together with the table's
   * definition, while no DDL can change its columns.
   *
   * @param deny the ids of columns to leave out from here on, and {@code allow} of those to let in
   * @param vetted for a table with no gate, whether the config was written with it in view
   * @param emitted for such a table, whether Kafka may have records of it
   * @param covered whether the sender's config has a section that fits it, as the relay's may not
   */
  record Edit(
      long relation,
      List<Integer> deny,
      List<Integer> allow,
      boolean vetted,
      boolean emitted,
      boolean covered)
      implements Occasion {
    /** An operator's. */
    public static Edit of(long relation, List<Integer> deny, List<Integer> allow) {
      return new Edit(relation, deny, allow, false, true, false);
    }

    /** Decides nothing that the config does not. */
    public static Edit plain(long relation) {
      return new Edit(relation, List.of(), List.of(), true, false, false);
    }
  }
}
