package dev.tidemark.config;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.ExclusionCheck;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Finds the included tables that {@code source.exclude} was probably meant for. Output cannot be
 * taken back, so such a table waits until it is excluded, or included more closely.
 */
record MissedExclusions(TablePatterns include, TablePatterns exclude) implements ExclusionCheck {
  private static final Pattern NOISE = Pattern.compile("[\"\\\\\\h\\p{Cf}]");

  /** A shorter pattern, such as {@code tmp_*}, is one slip from too many honest names. */
  private static final int LEAST_LETTERS = 5;

  @Override
  public Optional<Problem> about(
      TableName table, List<TableName> parents, Supplier<List<TableName>> all) {
    Optional<String> inclusion = include.closest(table);
    if (inclusion.equals(Optional.of(table.toString()))) {
      return Optional.empty();
    }
    return excludedParent(table, parents, inclusion)
        .or(() -> otherSyntax(table))
        .or(() -> slip(table, all))
        .map(cause ->
            new Problem(cause, "add it to source.exclude, or name it in source.include", false));
  }

  private Optional<String> excludedParent(
      TableName table, List<TableName> parents, Optional<String> inclusion) {
    return parents.stream()
        .filter(parent -> exclude.matches(parent) && include.closest(parent).equals(inclusion))
        .findFirst()
        .map(parent -> "%s is a partition of %s, which is excluded".formatted(table, parent));
  }

  /**
   * A pattern that would match if case, spaces and quotes did not count, or if it were read as
   * other tools read theirs: as a list with commas, with SQL's {@code %}, or with a regular
   * expression's {@code \.} and {@code .*}.
   */
  private Optional<String> otherSyntax(TableName table) {
    String name = loosely(table.toString());
    return exclude.patterns().stream()
        .filter(pattern ->
            Arrays.stream(loosely(pattern).split(",", -1))
                .anyMatch(each -> new TablePatterns(List.of(withStars(each))).matches(name)))
        .findFirst()
        .map(pattern ->
            "\"%s\" in source.exclude seems meant for %s, but must match to the letter, with * as its only wildcard"
                .formatted(pattern, table));
  }

  /** A pattern that matches no table at all, and would match this one but for a slip. */
  private Optional<String> slip(TableName table, Supplier<List<TableName>> all) {
    return exclude.patterns().stream()
        .filter(pattern -> isTelling(pattern) && Spelling.isOneSlipFrom(pattern, table.toString()))
        .filter(
            pattern -> all.get().stream().noneMatch(new TablePatterns(List.of(pattern))::matches))
        .findFirst()
        .map(pattern ->
            "\"%s\" in source.exclude matches no table, and may be a misspelling of %s"
                .formatted(pattern, table));
  }

  private static boolean isTelling(String pattern) {
    return !pattern.contains("*")
        || pattern.substring(pattern.indexOf('.') + 1).replace("*", "").length() >= LEAST_LETTERS;
  }

  /** In {@code public.*}, the dot is the schema's. */
  private static String withStars(String pattern) {
    String starred = pattern.replace(".*", "*");
    return (starred.contains(".") ? starred : pattern).replace('%', '*');
  }

  private static String loosely(String name) {
    return NOISE.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
