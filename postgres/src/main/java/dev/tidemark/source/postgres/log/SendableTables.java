package dev.tidemark.source.postgres.log;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the tables whose rows the server can send of one transaction, at which it has failed
 * without saying whose row it was. Each trial reads that transaction by some {@link Single}s, and
 * delivers nothing.
 *
 * <p>The first trials name all, until the server misses none that is needed. The others split each
 * set that fails. What is left is every single that passes alone, so each relay finds the same.
 */
final class SendableTables {
  /**
   * The server warns of each missing publication whenever one is made, so the warnings for one
   * migration grow with the square of its tables. This many write 8 MB to the server's log.
   */
  private static final int MOST_MISSING = 200;

  private static final Pattern NAME = Pattern.compile("tidemark\\$\\w+\\$\\d+\\$\\d+(\\$late)?");

  private final List<String> usual;
  private final boolean skipsMissing;
  private final Map<Long, Long> countsByMaker;
  private final List<Single> candidates;
  private final Set<Single> failing = new HashSet<>();
  private final Deque<List<Single>> untried = new ArrayDeque<>();

  /** The tables that the server has described in this trial. The failing one is among them. */
  private final SequencedSet<Long> described = new LinkedHashSet<>();

  private boolean namesAll = true;

  /**
   * @param usual the publications by which the transaction has failed
   * @param skipsMissing whether the server only warns of a publication that is younger than a
   *     change, as it does from version 18 on
   */
  SendableTables(List<Single> singles, long txid, List<String> usual, boolean skipsMissing) {
    this.usual = usual;
    this.skipsMissing = skipsMissing;
    countsByMaker = singles.stream().collect(groupingBy(Single::made, counting()));
    candidates = new ArrayList<>(singles);
    candidates.removeIf(one -> one.made() > txid && !mayBeMissing(one));
  }

  boolean isSearching() {
    return !candidates.isEmpty() && (namesAll || !untried.isEmpty());
  }

  /** Whether no table can be saved. */
  boolean isEmpty() {
    return candidates.isEmpty() || failing.size() == candidates.size();
  }

  /** For the next trial, or else for the reading that counts. */
  List<String> publications() {
    if (!isSearching()) {
      return candidates.stream().filter(one -> !failing.contains(one)).map(Single::name).toList();
    }
    // With the usual ones it cannot get past the transaction, so no later one can miss a name.
    return namesAll
        ? Stream.concat(usual.stream(), candidates.stream().map(Single::name)).toList()
        : untried.element().stream().map(Single::name).toList();
  }

  /** The tables of which the reading that counts has every change, in rising order. */
  List<Long> sent() {
    Set<Long> failed = new HashSet<>(failing.stream().map(Single::relation).toList());
    return candidates.stream()
        .filter(one -> one.intact() && !failed.contains(one.relation()))
        .map(Single::relation)
        .sorted()
        .distinct()
        .toList();
  }

  void described(long relation) {
    described.addLast(relation);
  }

  /** Whether the server's error or warning is about a single that was made after some change. */
  static boolean namesASingle(String report) {
    return NAME.matcher(report).find();
  }

  /** Whether all that the server reports in this trial concerns the transaction. */
  boolean namesAll() {
    return namesAll && isSearching();
  }

  /** Whether that warning spoils the trial. If so, {@link #missed} must follow. */
  boolean needs(String warning) {
    return namesAll() && named(warning).filter(one -> !mayBeMissing(one)).isPresent();
  }

  /** Gives up the single that this report names, with all that were made together with it. */
  void missed(String report) {
    Optional<Single> missing = named(report);
    candidates.removeIf(one -> missing.isEmpty() || one.made() == missing.get().made());
    described.clear();
  }

  void passed() {
    if (namesAll) {
      namesAll = false;
      untried.add(List.copyOf(candidates));
    } else {
      untried.remove();
    }
    described.clear();
  }

  /** The server could not send a row. */
  void failed() {
    List<Single> tried = namesAll ? List.copyOf(candidates) : untried.remove();
    Set<Long> relations = new HashSet<>(tried.stream().map(Single::relation).toList());
    List<Long> possible = described.stream().filter(relations::contains).toList();
    if (possible.isEmpty() && !namesAll) {
      // The server fails before it asks whose row it is, so no choice of tables helps.
      candidates.clear();
    } else if (tried.size() == 1 && !namesAll) {
      failing.add(tried.getFirst());
    } else {
      split(tried, Set.copyOf(possible.subList(possible.size() / 2, possible.size())));
    }
    namesAll = false;
    described.clear();
  }

  private void split(List<Single> tried, Set<Long> suspects) {
    List<Single> first = tried.stream().filter(one -> suspects.contains(one.relation())).toList();
    List<Single> rest = tried.stream().filter(one -> !suspects.contains(one.relation())).toList();
    if (rest.isEmpty()) {
      first = tried.subList(0, tried.size() / 2);
      rest = tried.subList(tried.size() / 2, tried.size());
    }
    Stream.of(rest, first).filter(part -> !part.isEmpty()).forEach(untried::push);
  }

  /** A table has no changes from before a single that was made as it was published. */
  private boolean mayBeMissing(Single single) {
    return skipsMissing
        && !single.late()
        && countsByMaker.getOrDefault(single.made(), 0L) <= MOST_MISSING;
  }

  private Optional<Single> named(String report) {
    return NAME.matcher(report)
        .results()
        .flatMap(name -> candidates.stream().filter(one -> one.name().equals(name.group())))
        .findFirst();
  }
}
