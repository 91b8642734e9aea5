package dev.tidemark.mirror;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table that the mirror has made in the target.
 *
 * @param number names its index, and the table itself while it is hidden
 * @param hidden whether it is a first load, which no reader is meant to see
 * @param indexed the columns of its index; empty if it has none
 * @param hashed whether that index has their hash, and not the columns themselves
 * @param parent the root that it inherits from
 */
record Storage(
    long number,
    Name name,
    boolean hidden,
    Layout layout,
    List<String> indexed,
    boolean hashed,
    @Nullable Name parent) {

  Storage named(Name other) {
    return new Storage(number, other, false, layout, indexed, hashed, parent);
  }

  Storage with(Layout other) {
    return new Storage(number, name, hidden, other, indexed, hashed, parent);
  }

  Storage indexedOn(List<String> columns, boolean byHash) {
    return new Storage(number, name, hidden, layout, columns, byHash, parent);
  }

  Storage under(@Nullable Name root) {
    return new Storage(number, name, hidden, layout, indexed, hashed, root);
  }
}
