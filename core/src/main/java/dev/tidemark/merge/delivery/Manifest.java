package dev.tidemark.merge.delivery;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The records that one transaction has outside the checkpoints, for a {@link Finisher}. Numbers are
 * varints unless a width is given.
 *
 * <pre>
 * body = producer id | epoch | finishes: 1 | part*
 * part = sized topic | index | from | last - from | records | last sequence
 * </pre>
 *
 * @param finishes whether it only writes again what an earlier transaction lacks
 */
public record Manifest(Producer producer, boolean finishes, SortedMap<Destination, Part> parts) {
  private static final int VERSION = 1;

  /** With a sequence number, it names one record of a partition, whatever has been lost there. */
  public record Producer(long id, int epoch) {
    /** For records that are in no transaction. */
    public static final Producer NONE = new Producer(-1, -1);
  }

  /**
   * A transaction's records in one partition.
   *
   * @param from at or below the first one's offset, and above the producer's earlier records
   * @param last at or below the last one's offset
   */
  public record Part(long from, long last, long records, int lastSequence) {
    /** How many records follow the one with this sequence number. Those wrap at 2^31. */
    int after(int sequence) {
      return (lastSequence - sequence) & Integer.MAX_VALUE;
    }

    public Part and(Part later) {
      return new Part(
          from, Math.max(from, later.last), records + later.records, later.lastSequence);
    }
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter(16 + 48 * parts.size());
    out.writeVarLong(producer.id());
    out.writeVarLong(producer.epoch());
    out.writeByte(finishes ? 1 : 0);
    parts.forEach((destination, part) -> {
      destination.write(out);
      out.writeVarLong(part.from());
      out.writeVarLong(part.last() - part.from());
      out.writeVarLong(part.records());
      out.writeVarLong(part.lastSequence());
    });
    return Envelope.seal(VERSION, out.slice());
  }

  public static Manifest decode(Slice sealed) {
    ByteReader in = new ByteReader(Envelope.open("a commit's manifest", VERSION, sealed));
    Producer producer = new Producer(in.readVarLong(), (int) in.readVarLong());
    Manifest manifest = new Manifest(producer, in.readByte() != 0, new TreeMap<>());
    while (in.hasMore()) {
      Destination destination = Destination.read(in);
      long from = in.readVarLong();
      manifest.parts.put(
          destination,
          new Part(from, from + in.readVarLong(), in.readVarLong(), (int) in.readVarLong()));
    }
    return manifest;
  }
}
