package dev.tidemark.copy.reader;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.copy.task.ScanLayout;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.Segment;
import java.util.ArrayList;
import java.util.List;

/** Stages one piece of a scan, in blocks that each lie within one stretch of the hash axis. */
final class RunWriter {
  private final JobContext context;
  private final int piece;
  private final long blockBytes;
  private final ByteWriter block = new ByteWriter(4096);
  private final ByteWriter index = new ByteWriter(256);
  private final List<byte[]> batch = new ArrayList<>();
  private final List<Integer> batchStretches = new ArrayList<>();
  private long batchBytes;

  RunWriter(JobContext context, int piece) {
    this.context = context;
    this.piece = piece;
    blockBytes = context.limits().chunkBytes() / 2;
  }

  RunAddress write(RowCursor rows, int stretches) {
    int stretch = 0;
    long toHash = 0;
    while (rows.next()) {
      if (rows.hash() >= toHash || block.length() >= blockBytes) {
        endBlock(stretch);
        stretch = ScanLayout.stretchOf(rows.hash(), stretches);
        toHash = ScanLayout.stretch(stretch, stretches).toHash();
      }
      Segment.writeRow(block, rows.image(), rows.count());
    }
    endBlock(stretch);
    sendBatch();
    return put(List.of(RunFormat.seal(index))).getFirst();
  }

  private void endBlock(int stretch) {
    if (block.length() > 0) {
      batch.add(RunFormat.sealRows(block));
      batchStretches.add(stretch);
      batchBytes += block.length();
      block.setLength(0);
    }
    if (batchBytes >= context.limits().chunkBytes()) {
      sendBatch();
    }
  }

  private void sendBatch() {
    List<RunAddress> addresses = put(batch);
    for (int at = 0; at < addresses.size(); at++) {
      RunFormat.writeEntry(index, batchStretches.get(at), addresses.get(at));
    }
    batch.clear();
    batchStretches.clear();
    batchBytes = 0;
  }

  private List<RunAddress> put(List<byte[]> blocks) {
    context.localTask().checkCancelled();
    context.localTask().beat();
    return context.ports().runs().put(context.localTask().shard(), piece, blocks);
  }
}
