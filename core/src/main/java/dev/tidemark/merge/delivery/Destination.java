package dev.tidemark.merge.delivery;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;

/** A partition of a table's topic, or of the topic of early changes. One shard writes to it. */
public record Destination(String topic, int partition) implements Comparable<Destination> {
  public static Destination read(ByteReader in) {
    return new Destination(requireNonNull(in.readSized()).text(), (int) in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeSized(Slice.utf8(topic));
    out.writeVarLong(partition);
  }

  @Override
  public int compareTo(Destination other) {
    int byTopic = topic.compareTo(other.topic);
    return byTopic != 0 ? byTopic : Integer.compare(partition, other.partition);
  }
}
