package dev.tidemark.upgrade;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Debut;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.SchemaJson;
import tools.jackson.databind.node.ObjectNode;

/**
 * Earlier releases did not record where a kept table began, only that it was in the journal. So
 * each gets the journal's end as its {@link Debut}. One that is too late can cost a needless
 * question, and never a row.
 */
record LatestDebuts(long journaledPos) implements Step {
  @Override
  public void apply(OldData old) {
    for (ObjectNode lane : old.lanes()) {
      if (lane.at("/output/capture/settings/keepOnDrop").asBoolean(false)
          || lane.at("/table/settings/keepOnDrop").asBoolean(false)) {
        lane.put("debutPos", journaledPos);
      }
    }
    if (old.catalog().path("binding") instanceof ObjectNode binding && hasLeftRows(old)) {
      binding
          .withObjectProperty("history")
          .set("unrecorded", Trees.of(new Debut(binding.path("epoch").asInt(), journaledPos)));
    }
  }

  /** An archived table has only its last report, which is not written again. */
  private static boolean hasLeftRows(OldData old) {
    return old.every("tombstone").stream()
            .anyMatch(dead -> dead.path("leavesRows").asBoolean(false))
        || old.schemas().stream()
            .flatMap(record -> SchemaJson.tombstones(Slice.utf8(record.toString())))
            .anyMatch(Tombstone::leavesRows);
  }
}
