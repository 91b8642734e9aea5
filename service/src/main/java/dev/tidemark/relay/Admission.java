package dev.tidemark.relay;

import dev.tidemark.table.Capture;
import dev.tidemark.table.Shape;
import java.util.List;
import java.util.Map;

/** Decides which new tables may reach the journal before the coordinator has heard of them. */
public interface Admission {
  Admission NONE = _ -> Map.of();

  /** Those that may, by relation. Their routes are in the catalog when this returns. */
  Map<Long, Capture> admit(List<Shape> tables);
}
