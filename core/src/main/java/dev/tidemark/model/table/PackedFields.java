package dev.tidemark.model.table;

import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;

/** A fingerprint's fields without an object for each, as nodes keep one for every column. */
final class PackedFields extends AbstractList<Fingerprint.Field> {
  private final long[] identities;
  private final long[] versions;
  private final long[] unlimited;
  private final BitSet filled = new BitSet();

  PackedFields(List<Fingerprint.Field> fields) {
    identities = fields.stream().mapToLong(Fingerprint.Field::identity).toArray();
    versions = fields.stream().mapToLong(Fingerprint.Field::version).toArray();
    unlimited = fields.stream().mapToLong(Fingerprint.Field::unlimited).toArray();
    for (int index = 0; index < fields.size(); index++) {
      filled.set(index, fields.get(index).filled());
    }
  }

  @Override
  public Fingerprint.Field get(int index) {
    return new Fingerprint.Field(
        identities[index], versions[index], filled.get(index), unlimited[index]);
  }

  @Override
  public int size() {
    return identities.length;
  }
}
