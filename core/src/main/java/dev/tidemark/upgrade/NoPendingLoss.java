package dev.tidemark.upgrade;

import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Earlier releases healed a lost history in place. Nodes now know nothing of that, and the new
 * catalog would hide the loss from them, so the old release must have finished.
 */
final class NoPendingLoss {
  private NoPendingLoss() {}

  /** {@code records} are the catalog's, by offset. */
  static void require(OldData old, Map<Long, Slice> records, List<ObjectNode> receipts) {
    int epoch = old.catalog().at("/binding/epoch").asInt(0);
    for (OldShard shard : old.shards()) {
      if (shard.merger().path("epoch").asInt() != epoch) {
        throw new RefusedException(
            "shard %d has yet to follow a restore; %s"
                .formatted(shard.index(), RefusedException.RUN_OLD_NODES));
      }
    }
    long first = records.keySet().stream().mapToLong(Long::longValue).min().orElse(0);
    for (JsonNode receipt : receipts) {
      long offset = receipt.path("offset").asLong();
      Slice record = records.get(offset);
      if (receipt.path("epoch").asInt() >= epoch
          && offset >= first
          && (record == null || checksum(record) != receipt.path("checksum").asLong())) {
        throw RefusedException.ofCatalog();
      }
    }
  }

  private static long checksum(Slice record) {
    CRC32C crc = new CRC32C();
    crc.update(record.array(), record.offset(), record.length());
    return crc.getValue();
  }
}
