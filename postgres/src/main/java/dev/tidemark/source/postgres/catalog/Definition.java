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
import dev.tidemark.source.TableColumns;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A table as {@code describe} in describe.sql gives it, and what that means for capture.
 *
 * @param oddMoney whether the describing session's currency lacks two decimals
 * @param parents the tables that it is a partition of, the nearest first
 * @param attachments by relation, for partitions; null in what 0.5.0 and earlier logged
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
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<TableName> parents,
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

  /** The columns of an image. */
  public List<Attribute> captured(SourceOptions options) {
    Set<String> excluded = options.exclusions().among(columns());
    return attributes.stream()
        .filter(each -> isLogged(each) && !excluded.contains(each.name()))
        .toList();
  }

  /** The columns that the log has, and images do not. */
  public List<String> withheld(SourceOptions options) {
    Set<String> excluded = options.exclusions().among(columns());
    return attributes.stream()
        .filter(this::isLogged)
        .map(Attribute::name)
        .filter(excluded::contains)
        .toList();
  }

  /** Without their grants, which count only as they stand at a transaction's end. */
  public TableColumns columns() {
    return columns(_ -> false);
  }

  public TableColumns columnsWithGrants() {
    return columns(each -> each.ungranted() && isLogged(each));
  }

  private TableColumns columns(Predicate<Attribute> ungranted) {
    GeneratedColumns generated = generatedColumns();
    return new TableColumns(
        relation,
        name(),
        attributes.stream()
            .map(each ->
                new TableColumns.Member(
                    each.number(),
                    each.name(),
                    generated.inputsOf(each.name()),
                    ungranted.test(each),
                    generated.withoutInputs().contains(each.name())))
            .toList());
  }

  /** Present if images would lack one of these columns, though no list excludes it. */
  public Optional<Problem> missingGrant(TableColumns columns, SourceOptions options) {
    Set<String> ungranted = options.exclusions().ungranted(columns);
    return attributes.stream()
        .filter(this::isLogged)
        .map(Attribute::name)
        .filter(ungranted::contains)
        .findFirst()
        .map(column -> CaptureProblems.ungranted(name(), column));
  }

  /** Before version 18 the log has no generated columns. */
  private boolean isLogged(Attribute column) {
    return logsGenerated || column.generated().isEmpty();
  }

  public List<String> capturedAmong(List<String> columns, SourceOptions options) {
    return captured(options).stream().map(Attribute::name).filter(columns::contains).toList();
  }

  public GeneratedColumns generatedColumns() {
    Map<String, Set<String>> inputs = new HashMap<>();
    for (Attribute attribute : attributes) {
      if (attribute.inputs() != null && !attribute.generated().isEmpty()) {
        inputs.put(attribute.name(), logsGenerated ? Set.copyOf(attribute.inputs()) : Set.of());
      }
    }
    return new GeneratedColumns(inputs);
  }

  public Description describe(SourceOptions options) {
    return obstacle(options)
        .<Description>map(reason -> new Description.Refused(name(), reason))
        .orElseGet(() -> new Description.Usable(shape(options)));
  }

  public Shape shape(SourceOptions options) {
    List<Attribute> captured = captured(options);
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
            name(), relation, layout.value(), columns, key, List.copyOf(ranged), withheld(options))
        .withAttachment(
            attachments == null ? null : attachments.getOrDefault(relation, Attachment.NONE));
  }

  private Optional<String> firstCaptured(SourceOptions options, Predicate<Attribute> test) {
    return captured(options).stream().filter(test).map(Attribute::name).findFirst();
  }

  private Optional<String> holding(String types, String risk, SourceOptions options) {
    return options.acceptedRisks().contains(risk)
        ? Optional.empty()
        : firstCaptured(options, column -> column.holds(types));
  }

  private Optional<String> obstacle(SourceOptions options) {
    List<String> virtual =
        attributes.stream().filter(a -> a.generated().equals("v")).map(Attribute::name).toList();
    List<String> columns = attributes.stream().map(Attribute::name).toList();
    return CaptureProblems.inTable(
            name(),
            logged,
            fullIdentity,
            virtual,
            columns,
            options.exclusions().required(relation, name()))
        .or(() -> missingGrant(columns(), options))
        .or(() ->
            holding(TypeParts.NAMING, CaptureProblems.OBJECT_NAMES, options)
                .map(column -> CaptureProblems.objectNames(name(), column)))
        .or(() ->
            holding(TypeParts.MONEY, CaptureProblems.MONEY_SCALE, options)
                .filter(_ -> oddMoney)
                .map(column -> CaptureProblems.moneyScale(name(), column)))
        .or(() ->
            firstCaptured(options, Attribute::unsettled)
                .map(column -> CaptureProblems.unsettledType(name(), column)))
        .or(() -> published ? Optional.empty() : Optional.of(CaptureProblems.unpublished(name())))
        .map(CaptureProblems::reason);
  }
}
