package dev.tidemark.examples;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.SubscriptionBuilder;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes a verdict on every change that the source's users make, once each, also while tables are
 * being copied. A change is held for review if it moves a row's {@code amount} by 1,000 or more.
 */
public final class FraudConsumer {
  private static final BigDecimal LIMIT = BigDecimal.valueOf(1_000);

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
    Set<String> warnings = new HashSet<>();
    while (true) {
      Batch batch = subscription.poll(Duration.ofSeconds(1));
      if (!batch.changes().isEmpty() || batch.cut().isPresent()) {
        log.append(
            batch.changes().stream().map(FraudConsumer::verdict).toList(), subscription.bookmark());
      }
      batch.cut().stream()
          .flatMap(cut -> gaps(cut).stream())
          .filter(warnings::add)
          .forEach(System.err::println);
    }
  }

  private static String verdict(Change change) {
    boolean large =
        amount(change.after()).subtract(amount(change.before())).abs().compareTo(LIMIT) >= 0;
    return "%s %d %d %s %s"
        .formatted(
            large ? "review" : "pass", change.pos(), change.txid(), change.op(), change.table());
  }

  /** What is no finite number counts as none. */
  private static BigDecimal amount(@Nullable Map<String, Object> row) {
    String text = row == null ? "" : String.valueOf(row.get("amount"));
    return text.matches("-?\\d+(\\.\\d+)?") ? new BigDecimal(text) : BigDecimal.ZERO;
  }

  private static List<String> gaps(Cut cut) {
    List<String> gaps = new ArrayList<>();
    cut.tables()
        .forEach((table, position) ->
            position
                .gapPos()
                .ifPresent(
                    pos -> gaps.add("changes to " + table + " before " + pos + " may be unseen")));
    return gaps;
  }
}
