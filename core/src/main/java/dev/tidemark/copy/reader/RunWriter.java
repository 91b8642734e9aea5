package dev.tidemark.copy.reader;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.ColumnPacker;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.Segment;
import dev.tidemark.source.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stages one piece of a scan, in blocks that each lie within one stretch of the hash axis. */
final class RunWriter {
  private final JobContext context;
  private final int piece;
  private final @Nullable Snapshot open;
  private final long blockBytes;

  private final ColumnPacker packer = new ColumnPacker();
  private final ByteWriter index = new ByteWriter(256);
  private final List<Slice> batch = new ArrayList<>();
  private final List<Integer> batchStretches = new ArrayList<>();
  private ByteWriter block = new ByteWriter(4096);
  private long batchBytes;

  /** {@code open} is the snapshot that the reader holds meanwhile. */
  RunWriter(JobContext context, int piece, @Nullable Snapshot open) {
    this.open = open;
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
    return put(List.of(index.slice()), RunFormat::sealIndex).getFirst();
  }

  private void endBlock(int stretch) {
    if (block.length() > 0) {
      batch.add(block.slice());
      batchStretches.add(stretch);
      batchBytes += block.length();
      block = new ByteWriter((int) Math.min(block.length() * 9L / 8, blockBytes));
    }
    if (batchBytes >= context.limits().chunkBytes()) {
      sendBatch();
      context.keepAlive(open);
    }
  }

  private void sendBatch() {
    List<RunAddress> addresses = put(batch, rows -> RunFormat.sealRows(rows, packer));
    for (int at = 0; at < addresses.size(); at++) {
      RunFormat.writeEntry(index, batchStretches.get(at), addresses.get(at));
    }
    batch.clear();
    batchStretches.clear();
    batchBytes = 0;
  }

  private List<RunAddress> put(List<Slice> contents, Function<Slice, byte[]> seal) {
    context.localTask().checkCancelled();
    context.localTask().beat();
    return context.ports().runs().put(context.localTask().shard(), piece, contents, seal);
  }
}
