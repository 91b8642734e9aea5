package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Goes round the tables and logs each fingerprint that has changed. Mergers compare it with the one
 * before, so a new coordinator needs no memory, and simply logs them all.
 */
final class FingerprintScanner {
  /** Bounds what one step costs the source, however many tables there are. */
  private static final int STEP_TABLES = 500;

  private static final int MARK_TABLES = 20;

  /** Every shard holds a mark at once, so only one table's may be larger. */
  private static final int MARK_BYTES = 256 << 10;

  /** A transaction's marks are all in memory, and each label takes about 100 bytes there. */
  private static final int TRANSACTION_LABELS = 50_000;

  private final Session session;
  private final Deque<Long> ahead = new ArrayDeque<>();
  private final Map<Long, Fingerprint> logged = new HashMap<>();

  FingerprintScanner(Session session) {
    this.session = session;
  }

  void step(Collection<Listing> tables) {
    if (ahead.isEmpty()) {
      tables.forEach(table -> ahead.add(table.relation()));
    }
    List<Long> relations = new ArrayList<>();
    while (!ahead.isEmpty() && relations.size() < STEP_TABLES) {
      relations.add(ahead.removeFirst());
    }
    List<Fingerprint> changed = new ArrayList<>(session.fingerprints(relations));
    changed.removeIf(now -> now.equals(logged.get(now.relation())));
    while (!changed.isEmpty()) {
      List<Fingerprint> some = changed.subList(0, inOneTransaction(changed));
      List<byte[]> marks = marks(some);
      if (!marks.isEmpty()) {
        session.mark(marks);
      }
      some.clear();
    }
  }

  private static int inOneTransaction(List<Fingerprint> changed) {
    int tables = 0;
    for (int labels = 0; tables < changed.size() && labels < TRANSACTION_LABELS; tables++) {
      labels += changed.get(tables).labels().size();
    }
    return tables;
  }

  /** The marks to log in one transaction with these tables' starts, so before any read. */
  List<byte[]> baselines(List<Long> relations) {
    return marks(session.fingerprints(relations));
  }

  /**
   * They are taken again after the token, so that a merger can tell which DDL they have seen. Any
   * that the token has missed makes the next look differ from the first.
   */
  private List<byte[]> marks(List<Fingerprint> first) {
    if (first.isEmpty()) {
      return List.of();
    }
    first.forEach(each -> logged.put(each.relation(), each));
    Token token = session.token();
    return session.fingerprints(first.stream().map(Fingerprint::relation).toList()).stream()
        .gather(Gatherers.windowFixed(MARK_TABLES))
        .flatMap(some -> encode(token, some))
        .toList();
  }

  /** Large enums get a mark for each table. One that fits none is left to the source's triggers. */
  private static Stream<byte[]> encode(Token token, List<Fingerprint> some) {
    byte[] mark = new Mark.Heartbeat(token, 0, some, null).encode();
    if (mark.length <= (some.size() == 1 ? Session.MAX_MARK_BYTES : MARK_BYTES)) {
      return Stream.of(mark);
    }
    return some.size() == 1
        ? Stream.empty()
        : some.stream().flatMap(one -> encode(token, List.of(one)));
  }
}
