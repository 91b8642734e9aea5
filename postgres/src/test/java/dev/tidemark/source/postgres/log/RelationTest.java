package dev.tidemark.source.postgres.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.source.ExclusionMemory;
import dev.tidemark.source.ExclusionRules;
import dev.tidemark.source.Exclusions;
import dev.tidemark.source.LogExclusions;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.TableColumns;
import dev.tidemark.source.postgres.catalog.GeneratedColumns;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A relay whose list was edited for a migration reads rows from before that migration. */
class RelationTest implements ExclusionMemory {
  private static final int ID = 7;
  private static final TableName NAME = new TableName("public", "t");
  private static final List<String> BEFORE = List.of("id", "pan");

  private final Map<Long, Withholding> records = new HashMap<>();

  @Test
  void rowsThatHaveTheListedColumnPassWithoutIt() {
    Relation relation = earlierRows("pan", BEFORE);

    assertThat(relation.obstacle()).isEmpty();
    assertThat(relation.captured()).containsExactly(true, false);
  }

  @Test
  void aColumnDoesNotPassUnderTheNameThatItHadBeforeItWasListed() {
    Relation relation = earlierRows("card", List.of("id", "card"));

    assertThat(relation.obstacle().isEmpty() && relation.captured()[1]).isFalse();
  }

  @Test
  @KnownIssue("rows that lack a listed name are refused, as they may have it under another")
  void rowsFromBeforeAListedColumnWasAddedPass() {
    assertThat(earlierRows("ssn", List.of("id", "pan", "ssn")).obstacle()).isEmpty();
  }

  @Test
  @KnownIssue("rows that lack a listed name are refused, even if its former name is withheld")
  void soDoThoseFromBeforeAnExcludedOneWasRenamed() {
    earlierRows("pan", BEFORE);

    Relation relation = earlierRows("card", List.of("id", "card"));

    assertThat(relation.obstacle()).isEmpty();
    assertThat(relation.captured()).containsExactly(true, false);
  }

  /** Starts a relay with this list, on a source whose table has the {@code present} columns. */
  private Relation earlierRows(String listed, List<String> present) {
    List<TableColumns.Member> members =
        present.stream()
            .map(name -> new TableColumns.Member(present.indexOf(name) + 1, name, Set.of(), false))
            .toList();
    LogExclusions exclusions =
        new Exclusions(new ExclusionRules(_ -> Set.of(listed), _ -> true), this)
            .inLog(100, List.of(new TableColumns(ID, NAME, members)));
    SourceOptions options =
        new SourceOptions("", "p", _ -> true, _ -> Set.of(listed), Set.of(), Path.of(""), 1);
    List<Relation.Field> fields =
        BEFORE.stream().map(name -> new Relation.Field(name, 25, -1)).toList();
    return Relation.of(
        ID, NAME, fields, options.with(exclusions), exclusions, GeneratedColumns.NONE);
  }

  @Override
  public Known read() {
    return new Known(Map.copyOf(records), Map.of(), Map.of(), Map.of(), Map.of());
  }

  @Override
  public boolean revise(List<Withholding> revised) {
    revised.forEach(record -> records.put(record.relation(), record));
    return true;
  }

  @Override
  public boolean isRouted(long relation, TableName name) {
    return true;
  }
}
