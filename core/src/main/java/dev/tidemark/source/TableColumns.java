package dev.tidemark.source;

import dev.tidemark.model.table.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * All the columns that a table has at one time, whether or not they are excluded.
 *
 * @param shutOut whether Tidemark may not use its schema. That keeps withheld columns out, but
 *     withholds no others, as a table that was moved there owes its earlier changes.
 */
public record TableColumns(long relation, TableName name, List<Member> columns, boolean shutOut) {
  public TableColumns(long relation, TableName name, List<Member> columns) {
    this(relation, name, columns, false);
  }

  /** In the table's own order. */
  public List<String> names() {
    return columns.stream()
        .sorted(Comparator.comparingInt(Member::number))
        .map(Member::name)
        .toList();
  }

  /**
   * One column.
   *
   * @param number survives a rename, and is not given to another column. Zero if it is not known,
   *     as in what releases up to 0.4.0 logged.
   * @param inputs the columns that it is generated from
   * @param ungranted whether Tidemark may not read it
   * @param silent whether it is generated, and the log lacks it or it gives nothing away
   * @param altered whether it was added or altered in the part of the log that the source still
   *     keeps for Tidemark. False if that is not known.
   */
  public record Member(
      int number,
      String name,
      Set<String> inputs,
      boolean ungranted,
      boolean silent,
      boolean altered) {
    public Member(int number, String name, Set<String> inputs, boolean ungranted, boolean silent) {
      this(number, name, inputs, ungranted, silent, false);
    }

    public Member(int number, String name, Set<String> inputs, boolean ungranted) {
      this(number, name, inputs, ungranted, false);
    }
  }
}
