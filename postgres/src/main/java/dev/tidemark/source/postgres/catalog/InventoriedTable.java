package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One relation of an {@link Inventory}, and what stands between it and its capture.
 *
 * @param kind as in {@code pg_class.relkind}
 * @param identity the clause that gives it its present replica identity
 * @param granted whether the role may select any of its columns
 * @param withheldColumns those that the role may not select
 * @param namingColumns those that print other objects' names
 * @param unloggedColumns those that are generated, before version 18
 * @param bulky whether it has over 1 GB of values out of line, which may all be in one row
 * @param code some {@link OwnersCode} that it has
 * @param outsider why the role that set Tidemark up, or another publication, rules it out
 */
public record InventoriedTable(
    TableName name,
    List<TableName> parents,
    String kind,
    boolean logged,
    String identity,
    boolean granted,
    boolean readable,
    List<String> withheldColumns,
    boolean rowSecurity,
    List<String> columns,
    List<String> virtualColumns,
    List<String> unloggedColumns,
    List<String> namingColumns,
    List<String> misprintedMoneyColumns,
    GeneratedColumns generatedColumns,
    boolean bulky,
    Optional<String> code,
    boolean published,
    Optional<Problem> outsider,
    Optional<Problem> doubt) {

  public boolean isOrdinary() {
    return kind.equals("r");
  }

  boolean isPartitioned() {
    return kind.equals("p");
  }

  public boolean fullIdentity() {
    return identity.equals("FULL");
  }

  boolean isPartlyGranted() {
    return granted && !withheldColumns.isEmpty();
  }

  /** What only a person can settle. The set-up script leaves such a table alone. */
  List<Problem> obstacles(SourceOptions options, String role) {
    // A doubt is only a guess that the table was meant to be excluded. It may keep a table from
    // starting, but must not end the output of one that is already published.
    if (doubt.isPresent() && !published) {
      return List.of(doubt.get());
    }
    if (!isOrdinary() && !isPartitioned()) {
      return List.of(CaptureProblems.noTable(name));
    }
    Set<String> excluded = options.gates().lists().of(name, parents);
    List<Problem> found = new ArrayList<>();
    CaptureProblems.unloggable(name, logged, virtualColumns)
        .or(() -> outsider)
        .ifPresent(found::add);
    CaptureProblems.lostExclusion(name, columns, excluded).ifPresent(found::add);
    if (granted) {
      CaptureProblems.withheld(name, role, except(withheldColumns, uncaptured(options)).toList())
          .ifPresent(found::add);
    }
    if (rowSecurity) {
      found.add(CaptureProblems.rowSecurity(name, role));
    }
    if (!options.acceptedRisks().contains(CaptureProblems.OBJECT_NAMES)) {
      except(namingColumns, excluded)
          .forEach(each -> found.add(CaptureProblems.objectNames(name, each)));
    }
    except(misprintedMoneyColumns, excluded)
        .forEach(each -> found.add(CaptureProblems.moneyScale(name, each)));
    return found;
  }

  /** What the set-up script would do to it. */
  List<Problem> steps(String role) {
    List<Problem> steps = new ArrayList<>();
    if (isOrdinary() && !fullIdentity()) {
      steps.add(CaptureProblems.partialIdentity(name).fixedByScript());
    }
    if (!readable) {
      steps.add(CaptureProblems.unreadable(name, role).fixedByScript());
    }
    return steps;
  }

  /** The ways in which what the script would do could make PostgreSQL refuse the table's writes. */
  public List<Problem> cautions() {
    List<Problem> cautions = new ArrayList<>();
    if (isOrdinary() && !fullIdentity() && bulky) {
      cautions.add(CaptureProblems.bulky(name));
    }
    if (isOrdinary() && !fullIdentity() && !unloggedColumns.isEmpty()) {
      cautions.add(CaptureProblems.generatedAtUpgrade(name));
    }
    return cautions;
  }

  List<Problem> problems(SourceOptions options, String role) {
    if (isPartitioned()) {
      // It has no rows of its own.
      return List.of();
    }
    List<Problem> obstacles = obstacles(options, role);
    if (!obstacles.isEmpty()) {
      return obstacles;
    }
    List<Problem> problems = new ArrayList<>();
    doubt.ifPresent(found ->
        problems.add(new Problem(found.cause() + "; it is being captured", found.remedy(), false)));
    problems.addAll(steps(role));
    problems.addAll(cautions());
    unreadable(options)
        .or(() -> code.map(found -> OwnersCode.readInOneScan(name, found)))
        .ifPresent(problems::add);
    except(unloggedColumns, options.gates().lists().of(name, parents))
        .forEach(column -> problems.add(CaptureProblems.unloggedColumn(name, column)));
    return problems;
  }

  Optional<Problem> unreadable(SourceOptions options) {
    return code.filter(_ -> isOrdinary() && needsAQuery(options))
        .map(found -> OwnersCode.unreadable(name, found));
  }

  private boolean needsAQuery(SourceOptions options) {
    List<String> captured = except(columns, uncaptured(options)).toList();
    return captured.isEmpty() || captured.stream().anyMatch(generatedColumns.inputs()::containsKey);
  }

  private Set<String> uncaptured(SourceOptions options) {
    Set<String> uncaptured =
        new HashSet<>(generatedColumns.widen(options.gates().lists().of(name, parents)));
    uncaptured.addAll(unloggedColumns);
    return uncaptured;
  }

  private static Stream<String> except(List<String> columns, Set<String> excluded) {
    return columns.stream().filter(column -> !excluded.contains(column));
  }
}
