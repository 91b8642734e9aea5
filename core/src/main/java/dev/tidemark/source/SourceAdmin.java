package dev.tidemark.source;

import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the commands {@code check} and {@code destroy} do with a source. Each call opens and closes
 * a connection of its own.
 */
public interface SourceAdmin {
  /** Looks for problems and changes nothing. */
  List<Problem> check();

  /** What the configuration may exclude though no session lists it, such as a partitioned table. */
  default List<TableName> otherNames() {
    return List.of();
  }

  /** The relations that have a unique index on plain columns, and no primary key. */
  default Set<Long> withOnlyUniqueIndexes() {
    return Set.of();
  }

  /** A script that sets the source up by hand, followed by its undo. */
  String setUpScript();

  /** As {@link #setUpScript}. A source whose script has a long fixed part puts that in the file. */
  default String setUpScript(Include fixedPart) {
    return setUpScript();
  }

  /** A file that lies beside the script, and what writes it. */
  record Include(String name, Consumer<String> store) {}

  /** Whether an earlier release has set it up, whose nodes that script would shut out. */
  default boolean isOfEarlierRelease() {
    return false;
  }

  /** Whether a node is connected. False if the source cannot tell. */
  default boolean hasNodes() {
    return false;
  }

  /** Lists what Tidemark made in the source and, if {@code remove}, removes it. */
  List<String> destroy(boolean remove);

  /**
   * Something wrong with the source. A fatal problem stops all capture. One that is tolerated is
   * only worth a mention, as the user has accepted it or may have meant it.
   *
   * @param scripted whether the {@link #setUpScript} fixes it
   * @param group how to word it if several tables have it
   */
  record Problem(
      String cause,
      String remedy,
      boolean fatal,
      boolean tolerated,
      boolean scripted,
      @Nullable Group group) {
    public Problem(String cause, String remedy, boolean fatal, boolean tolerated) {
      this(cause, remedy, fatal, tolerated, false, null);
    }

    public Problem(String cause, String remedy, boolean fatal) {
      this(cause, remedy, fatal, false);
    }

    public Problem(String cause, String remedy) {
      this(cause, remedy, false);
    }

    public static Problem note(String cause, String remedy) {
      return new Problem(cause, remedy, false, true);
    }

    public String sentence() {
      return cause + "; " + remedy;
    }

    public Problem fixedByScript() {
      return new Problem(cause, remedy, fatal, tolerated, true, group);
    }

    /** {@code cause} follows a number, as in "3 tables are unlogged". */
    public Problem grouped(Object member, String cause, String remedy) {
      Group joined = new Group(cause, remedy, member.toString());
      return new Problem(this.cause, this.remedy, fatal, tolerated, scripted, joined);
    }

    public record Group(String cause, String remedy, String member) {}
  }
}
