package dev.tidemark.source.postgres.catalog;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Layout;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.TableColumns;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A table as {@code describe} in describe.sql gives it, and what that means for capture.
 *
 * @param closed whether Tidemark's role may not use its schema
 * @param oddMoney whether the describing session's currency lacks two decimals
 * @param parents the tables that it is a partition of, the nearest first
 * @param ancestors as in {@link Attachment}
 * @param attachments by relation, for partitions; null if a message does not say
 */
public record Definition(
    long relation,
    String schema,
    String table,
    boolean logged,
    boolean fullIdentity,
    boolean published,
    boolean logsGenerated,
    String encoding,
    boolean oddMoney,
    boolean closed,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<TableName> parents,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> ancestors,
    @Nullable Map<Long, Attachment> attachments,
    List<Attribute> attributes,
    List<Index> indexes) {

  public static final JsonMapper JSON =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  /** A range over n columns takes up to n² index scans; see {@code RangeSql.rows}. */
  private static final int MOST_INDEX_COLUMNS = 4;

  /**
   * A {@code deferrable} key is checked only after the statement or the transaction. Until then two
   * rows may share it, so a consumer that goes by key would let one row's change undo another's.
   */
  record Index(boolean primary, boolean deferrable, List<Part> parts) {}

  /** {@code ordered} is true if the index holds this column in {@link Attribute#ordered} order. */
  record Part(String name, boolean ordered) {}

  public static Definition parse(String json) {
    return JSON.readValue(json, Definition.class);
  }

  public TableName name() {
    return new TableName(schema, table);
  }

  /** The same table with each column changed, in a schema that Tidemark's role may use. */
  public Definition inUsableSchema(UnaryOperator<Attribute> change) {
    return with(false, change);
  }

  /** The same table with each column changed. */
  public Definition withEach(UnaryOperator<Attribute> change) {
    return with(closed, change);
  }

  private Definition with(boolean shutOut, UnaryOperator<Attribute> change) {
    return new Definition(
        relation,
        schema,
        table,
        logged,
        fullIdentity,
        published,
        logsGenerated,
        encoding,
        oddMoney,
        shutOut,
        parents,
        ancestors,
        attachments,
        attributes.stream().map(change).toList(),
        indexes);
  }

  /** The columns of an image, given the names that its gate denies. */
  public List<Attribute> captured(Set<String> denied) {
    return attributes.stream()
        .filter(each -> isLogged(each) && !denied.contains(each.name()))
        .toList();
  }

  /** The columns that the log has, and images do not. */
  public List<String> withheld(Set<String> denied) {
    return attributes.stream()
        .filter(this::isLogged)
        .map(Attribute::name)
        .filter(denied::contains)
        .toList();
  }

  /** Grants matter only while the log has the table's rows. */
  public TableColumns columns() {
    return columns(published);
  }

  /** For a backlog, which has rows even of a table that has since left the publication. */
  public TableColumns columnsAsIfPublished() {
    return columns(true);
  }

  private TableColumns columns(boolean hasRows) {
    List<TableColumns.Member> members =
        attributes.stream()
            .map(each ->
                new TableColumns.Member(
                    each.number(),
                    each.name(),
                    each.inputs() == null ? Set.of() : Set.copyOf(each.inputs()),
                    each.fields() == null ? Set.of() : Set.copyOf(each.fields()),
                    !isLogged(each),
                    hasRows && each.ungranted() && isLogged(each)))
            .toList();
    return new TableColumns(relation, name(), parents, members, hasRows && closed);
  }

  /** Before version 18 the log has no generated columns. */
  private boolean isLogged(Attribute column) {
    return logsGenerated || column.generated().isEmpty();
  }

  public List<String> capturedAmong(List<String> columns, Set<String> denied) {
    return captured(denied).stream().map(Attribute::name).filter(columns::contains).toList();
  }

  public Description describe(Set<String> denied, SourceOptions options) {
    return obstacle(denied, options)
        .or(() ->
            published
                ? Optional.empty()
                : Optional.of(CaptureProblems.unpublished(name()).sentence()))
        .<Description>map(reason -> new Description.Refused(name(), reason))
        .orElseGet(() -> new Description.Usable(shape(denied)));
  }

  /** Empty if it would be refused even once it is published. */
  public Optional<Shape> prospect(Set<String> denied, SourceOptions options) {
    return obstacle(denied, options).isPresent() ? Optional.empty() : Optional.of(shape(denied));
  }

  public Shape shape(Set<String> denied) {
    List<Attribute> captured = captured(denied);
    Layout layout = new Layout();
    captured.forEach(each -> layout.add(each.name(), (int) each.typeId(), each.modifier()));
    List<Column> columns = captured.stream().map(each -> each.column(encoding)).toList();
    List<String> names = captured.stream().map(Attribute::name).toList();
    List<Integer> key = List.of();
    Set<List<Integer>> ranged = new LinkedHashSet<>();
    for (Index index : indexes) {
      List<Integer> places = index.parts().stream().map(p -> names.indexOf(p.name())).toList();
      if (index.primary() && !index.deferrable() && !places.contains(-1)) {
        key = places;
      }
      int usable = 0;
      while (usable < Math.min(places.size(), MOST_INDEX_COLUMNS)
          && places.get(usable) >= 0
          && index.parts().get(usable).ordered()
          && columns.get(places.get(usable)).order() != Column.Order.NONE) {
        usable++;
      }
      if (usable > 0) {
        ranged.add(List.copyOf(places.subList(0, usable)));
      }
    }
    return new Shape(
            name(), relation, layout.value(), columns, key, List.copyOf(ranged), withheld(denied))
        .withAttachment(
            attachments == null
                ? null
                : attachments
                    .getOrDefault(relation, Attachment.NONE)
                    .under(parents)
                    .inheriting(ancestors));
  }

  private Optional<String> firstCaptured(Set<String> denied, Predicate<Attribute> test) {
    return captured(denied).stream().filter(test).map(Attribute::name).findFirst();
  }

  private Optional<String> holding(
      String types, String risk, Set<String> denied, SourceOptions options) {
    return options.acceptedRisks().contains(risk)
        ? Optional.empty()
        : firstCaptured(denied, column -> column.holds(types));
  }

  private Optional<String> obstacle(Set<String> denied, SourceOptions options) {
    List<String> virtual =
        attributes.stream().filter(a -> a.generated().equals("v")).map(Attribute::name).toList();
    return CaptureProblems.inTable(name(), logged, fullIdentity, virtual)
        .or(() ->
            holding(TypeParts.NAMING, CaptureProblems.OBJECT_NAMES, denied, options)
                .map(column -> CaptureProblems.objectNames(name(), column)))
        .or(() ->
            holding(TypeParts.MONEY, CaptureProblems.MONEY_SCALE, denied, options)
                .filter(_ -> oddMoney)
                .map(column -> CaptureProblems.moneyScale(name(), column)))
        .or(() ->
            firstCaptured(denied, Attribute::unsettled)
                .map(column -> CaptureProblems.unsettledType(name(), column)))
        .or(() -> isIllegible() ? Optional.of(CaptureProblems.illegible(name())) : Optional.empty())
        .map(Problem::sentence);
  }

  /** In the log, bytes that UTF-8 lacks are read as the replacement character. A query fails. */
  private boolean isIllegible() {
    return !encoding.equals("UTF8")
        && List.of(name(), parents, attributes).toString().contains("\uFFFD");
  }
}
