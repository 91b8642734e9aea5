package dev.tidemark.store.rows;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The catalog. A copy that a {@link View} holds never changes. */
public final class Tables {
  /** A definition that the log may refer to below {@code pos}. */
  public record Retired(TableDefinition definition, long pos) {}

  private final Map<Long, Table> byRelation = new LinkedHashMap<>();
  private final Map<Long, Table> byVersion = new HashMap<>();
  private final Map<List<String>, Table> byName = new HashMap<>();
  private final List<Retired> retired = new ArrayList<>();

  Tables(Collection<Table> tables, List<Retired> retired) {
    tables.forEach(this::put);
    this.retired.addAll(retired);
  }

  public static List<String> name(Table table) {
    return List.of(table.spec().schema(), table.spec().name());
  }

  public static StoreException noSuchTable(long relation) {
    return new StoreException(
        StoreException.Reason.NO_SUCH_TABLE, "the store has no table with id " + relation);
  }

  public Collection<Table> all() {
    return Collections.unmodifiableCollection(byRelation.values());
  }

  public List<Retired> retired() {
    return Collections.unmodifiableList(retired);
  }

  public Optional<Table> find(long relation) {
    return Optional.ofNullable(byRelation.get(relation));
  }

  public Table get(long relation) {
    return find(relation).orElseThrow(() -> noSuchTable(relation));
  }

  public boolean hasName(List<String> name) {
    return byName.containsKey(name);
  }

  Table withVersion(long version) {
    Table table = byVersion.get(version);
    if (table == null) {
      throw new DamagedDataException("the log changes a table that the catalog lacks");
    }
    return table;
  }

  /** A copy without the definitions that only expired log refers to. */
  Tables copy(long logFloor) {
    return new Tables(all(), retired.stream().filter(each -> each.pos > logFloor).toList());
  }

  void put(Table table) {
    byRelation.put(table.definition().relation(), table);
    byVersion.put(table.definition().version(), table);
    byName.put(name(table), table);
  }

  void retire(Table table, long pos) {
    byRelation.remove(table.definition().relation());
    byVersion.remove(table.definition().version());
    byName.remove(name(table));
    retired.add(new Retired(table.definition(), pos));
  }
}
