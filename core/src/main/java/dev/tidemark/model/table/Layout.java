package dev.tidemark.model.table;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;

/** Computes {@link Shape#layout} from what both the catalog and the log say about each column. */
public final class Layout {
  private final HashStream64 hash = Hashing.xxh3_64().hashStream();

  public void add(String name, int typeId, int modifier) {
    hash.putString(name).putInt(typeId).putInt(modifier);
  }

  public int value() {
    int value = hash.getAsInt();
    return value == 0 ? 1 : value;
  }
}
