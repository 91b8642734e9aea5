package dev.tidemark.upgrade;

import dev.tidemark.config.Sources;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.gate.TableColumns;
import java.util.List;

/** What a step may ask the source. */
interface PresentSource {
  /**
   * What it has now.
   *
   * @param tables those of the relations that still exist
   * @param hasLog whether its log goes on from where the old nodes stopped
   */
  record Answer(List<TableColumns> tables, boolean hasLog) {}

  Answer about(OldData old, List<Long> relations);

  static Answer ask(OldData old, List<Long> relations) {
    try (Session session = Sources.open(old.config()).connect(Source.COMMAND)) {
      return session.identity().equals(old.catalog().at("/binding/identity").asString())
          ? new Answer(session.columns(relations), session.hasLog())
          : new Answer(List.of(), false);
    }
  }
}
