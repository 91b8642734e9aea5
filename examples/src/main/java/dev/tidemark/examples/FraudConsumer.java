package dev.tidemark.examples;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.SubscriptionBuilder;
import dev.tidemark.client.TablePosition.State;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a verdict on every change that the source's users make, once each, also while tables are
 * being copied. A change is held for review if it moves a row's {@code amount} by 1,000 or more, if
 * it may be half of such a move, or if the amount cannot be read.
 */
public final class FraudConsumer {
  private static final BigDecimal LIMIT = BigDecimal.valueOf(1_000);

  /**
   * An update that changes lane or partition comes as a delete and an insert, and nothing pairs
   * them. If it reaches the limit, then one of the two reaches half of it. This holds for every
   * table, as any may have been attached as a partition.
   */
  private static final BigDecimal HALF = LIMIT.divide(BigDecimal.valueOf(2));

  /** As PostgreSQL prints its types of number, and {@code money}. */
  private static final Pattern NUMBER =
      Pattern.compile("-?(\\d+(\\.\\d+)?(e[+-]\\d{1,3})?|\\$\\d[\\d,]*\\.\\d\\d)");

  private FraudConsumer() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length < 3) {
      System.err.println("usage: FraudConsumer BOOTSTRAP PIPELINE DIRECTORY [TABLE...]");
      System.exit(2);
    }
    SubscriptionBuilder wanted =
        Subscription.to(arguments[1], Map.of("bootstrap.servers", arguments[0]))
            .tables(List.of(arguments).subList(3, arguments.length))
            .events();
    try (VerdictLog log = new VerdictLog(Path.of(arguments[2]))) {
      log.recover().ifPresent(wanted::resumeFrom);
      try (Subscription subscription = wanted.open()) {
        run(subscription, log);
      }
    }
  }

  private static void run(Subscription subscription, VerdictLog log) throws IOException {
    Set<String> warned = new HashSet<>();
    while (true) {
      Batch batch = subscription.poll(Duration.ofSeconds(1));
      if (!batch.changes().isEmpty() || batch.cut().isPresent()) {
        log.append(
            batch.changes().stream().map(FraudConsumer::verdict).toList(), subscription.bookmark());
      }
      Stream.concat(
              batch.cut().stream().flatMap(cut -> warnings(cut).stream()),
              subscription.heldUpBy().entrySet().stream()
                  .map(
                      table -> "all verdicts wait for " + table.getKey() + ": " + table.getValue()))
          .filter(warned::add)
          .forEach(System.err::println);
    }
  }

  static String verdict(Change change) {
    BigDecimal before = amount(change.before());
    BigDecimal after = amount(change.after());
    BigDecimal limit = change.op() == Change.Op.UPDATE ? LIMIT : HALF;
    boolean held =
        before == null || after == null || after.subtract(before).abs().compareTo(limit) >= 0;
    return "%s %d %d %s %s"
        .formatted(
            held ? "review" : "pass", change.pos(), change.txid(), change.op(), change.table());
  }

  /** Zero if the row has no amount, and null if it has one that is no finite number. */
  private static @Nullable BigDecimal amount(@Nullable Map<String, Object> row) {
    Object value = row == null ? null : row.get("amount");
    String text = value == null ? "0" : value.toString();
    return NUMBER.matcher(text).matches() ? new BigDecimal(text.replaceAll("[$,]", "")) : null;
  }

  /** Names the tables whose changes get no verdict, or have got none for a time. */
  static List<String> warnings(Cut cut) {
    List<String> warnings = new ArrayList<>();
    cut.tables()
        .forEach((table, position) -> {
          if (position.state() == State.ABSENT) {
            warnings.add("the pipeline has no table " + table + ", so far");
          }
          if (position.state() == State.FAILED) {
            warnings.add(table + " has failed: " + position.error().orElse("see tidemark status"));
          }
          position.gapPos().ifPresent(pos -> warnings.add(unseen(table, pos, cut)));
        });
    cut.gapPos().ifPresent(pos -> warnings.add(unseen("tables that came and went", pos, cut)));
    return warnings;
  }

  /** A gap that lasts reaches each new cut, and is worth one warning. */
  private static String unseen(String tables, long gapPos, Cut cut) {
    return "changes to %s before %s may be unseen"
        .formatted(tables, gapPos == cut.pos() ? "now" : gapPos);
  }
}
