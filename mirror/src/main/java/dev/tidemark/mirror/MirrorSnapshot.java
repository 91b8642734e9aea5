package dev.tidemark.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.client.Bookmark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/** Reads a mirror as one of its commits left it. It writes nothing. */
public final class MirrorSnapshot implements AutoCloseable {
  private static final String ESCAPES = "bfnrtv";
  private static final String ESCAPED = "\b\f\n\r\t\013";

  private final Database database;
  private final Records records;
  private final Map<String, Records.Saved> tables = new TreeMap<>();
  private final List<String> lost;

  /** {@code names} are the tables that will be read. The mirror cannot alter them meanwhile. */
  public MirrorSnapshot(Target target, String pipeline, Collection<String> names) {
    database = new Database(target);
    records = new Records(database);
    try {
      if (!records.exist(pipeline)) {
        throw new MirrorException(target + " holds no mirror; start one with tidemark mirror");
      }
      database.run("SET enable_seqscan = on; SET idle_in_transaction_session_timeout = 0");
      database.commit();
      database.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY");
      // These come before the snapshot, to which a table that is rewritten later would look empty.
      for (String name : names) {
        database.attempt(
            () -> database.run("LOCK ONLY " + Name.parse(name).sql() + " IN ACCESS SHARE MODE"));
      }
      records.tables().forEach(table -> tables.put(table.name(), table));
      lost = records.lost();
    } catch (MirrorException e) {
      close();
      throw e;
    }
  }

  /** The names that the mirror was last asked for; empty for all. */
  public List<String> selection() {
    return records.selection();
  }

  /** Its rows have every change up to here, and none beyond. */
  public Optional<Bookmark> bookmark() {
    return records.bookmark();
  }

  /** That of its last cut, or zero. */
  public long pos() {
    return records.pos();
  }

  /** Whether a mirror has its turn at this database now. */
  public boolean isRunning() {
    return database.holds(
        """
        EXISTS (SELECT FROM pg_locks l JOIN pg_database d ON d.oid = l.database
          WHERE datname = current_database() AND locktype = 'advisory' AND objsubid = 1
            AND (classid::bigint << 32 | objid::bigint) = ?)
        """,
        Mirror.LOCK);
  }

  public Map<String, TableStatus> statuses() {
    Map<String, TableStatus> all = new TreeMap<>();
    tables.forEach((name, table) -> all.put(name, table.status()));
    return all;
  }

  /** Empty unless the table is exact, and readers see every change that the bookmark covers. */
  public Optional<List<String>> columns(String name) {
    return Optional.ofNullable(tables.get(name))
        .filter(table -> table.status().exact() && table.holdings().areAllVisible())
        .filter(_ -> !lost.contains(name))
        .map(table -> table.holdings().storage())
        .map(storage -> storage.layout().names());
  }

  /** The table that it inherits from in the target, other than as a child by {@code INHERITS}. */
  public Optional<String> root(String name) {
    return parentsOf(name).stream()
        .filter(parent -> !ancestorsOf(name).contains(parent))
        .map(Name::toString)
        .findFirst();
  }

  /** The parents by {@code INHERITS} from which someone has parted it in the target. */
  public List<String> lostAncestors(String name) {
    List<Name> parents = parentsOf(name);
    return ancestorsOf(name).stream()
        .filter(one -> !parents.contains(one))
        .map(Name::toString)
        .toList();
  }

  private List<Name> ancestorsOf(String name) {
    Records.Saved table = tables.get(name);
    return table == null ? List.of() : table.holdings().ancestors();
  }

  private List<Name> parentsOf(String name) {
    return database.list(
        row -> new Name(row.getString(1), row.getString(2)),
        """
        SELECT nspname, relname FROM pg_inherits JOIN pg_class c ON c.oid = inhparent
        JOIN pg_namespace n ON n.oid = relnamespace WHERE inhrelid = ?::regclass
        """,
        Name.parse(name).sql());
  }

  /** A sentence for each reason why a query of this root gives other rows than it should. */
  public List<String> flawsOfRoot(String root) {
    return new RootCheck(database, tables, lost).flawsOf(root);
  }

  /** Gives each row's values, as text under the source's settings. */
  public void read(String name, List<String> columns, Consumer<List<@Nullable String>> rows) {
    String sql =
        "COPY (SELECT %s FROM ONLY %s) TO STDOUT"
            .formatted(Sql.quoteAll(columns), Name.parse(name).sql());
    CopyOut copy = Database.unchecked(() -> database.copying().copyOut(sql));
    while (true) {
      Optional<byte[]> line = Database.unchecked(() -> Optional.ofNullable(copy.readFromCopy()));
      if (line.isEmpty()) {
        return;
      }
      String text = new String(line.get(), 0, line.get().length - 1, UTF_8);
      List<@Nullable String> values = new ArrayList<>();
      for (String field : columns.isEmpty() ? new String[0] : text.split("\t", -1)) {
        values.add(field.equals("\\N") ? null : unescaped(field));
      }
      rows.accept(values);
    }
  }

  private static String unescaped(String field) {
    if (field.indexOf('\\') < 0) {
      return field;
    }
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < field.length(); at++) {
      char next = field.charAt(at);
      if (next == '\\') {
        next = field.charAt(++at);
        next = ESCAPES.indexOf(next) < 0 ? next : ESCAPED.charAt(ESCAPES.indexOf(next));
      }
      text.append(next);
    }
    return text.toString();
  }

  @Override
  public void close() {
    database.close();
  }
}
