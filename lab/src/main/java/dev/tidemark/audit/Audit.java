package dev.tidemark.audit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.checker.Verdict;
import dev.tidemark.checker.consumer.Progress;
import dev.tidemark.checker.consumer.Subscription;
import dev.tidemark.checker.evidence.Balances;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.rules.DigestEvidence;
import dev.tidemark.checker.source.Scope;
import dev.tidemark.config.Config;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/**
 * A digest check of a trial on the store that is too big for one process, or for the brokers'
 * disks. It checks the order of every record and, once writes have stopped, each table's rows.
 *
 * <p>Sums commute, so the parts divide both the source and the output in any way that leaves
 * nothing out. At the end each writes its sums into the store's log, which all are reading anyway.
 * So they need no route to each other, and each gives the whole verdict.
 */
public final class Audit implements AutoCloseable {
  static final String OWNER = "audit";
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration TICK = Duration.ofSeconds(1);

  private final Config config;
  private final AuditPart part;
  private final String channel;
  private final Map<String, Object> connection;
  private final Balances balances = new Balances();
  private final Findings findings = new Findings();
  private final Map<Integer, Share> shares = new ConcurrentHashMap<>();
  private final ForkJoinPool generators =
      new ForkJoinPool(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
  private final Map<String, Columns> columns;
  private final AuditedSource source;
  private final AuditedOutput output;
  private final CompletableFuture<Void> generating;
  private final CompletableFuture<Void> following;
  private final Thread follower;

  /** What one part found in all changes up to {@code pos}. */
  record Share(
      int part,
      long pos,
      long records,
      List<String> findings,
      Map<String, Balances.Balance> tables) {}

  /** Begins to read. The tables must exist, and the store must still have its whole log. */
  public Audit(Config config, AuditPart part) {
    this.config = config;
    this.part = part;
    channel = OWNER + " of " + config.name() + " in " + part.count();
    connection = Checkers.connection(config);
    Scope scope = Checkers.scope(config);
    List<TableDefinition> tables;
    long startPos;
    try (StoreClient store = StoreClient.connect(config.source().url(), OWNER)) {
      tables = StoreLog.definitions(store);
      startPos = store.status().logEnd();
    }
    columns = StoreLog.columns(tables, scope);
    source = new AuditedSource(scope, part, balances, findings, startPos, this::hear);
    output = new AuditedOutput(config.name(), connection, part, columns, findings);
    generating =
        CompletableFuture.runAsync(
            () -> tables.forEach(table -> source.addGenerated(table.spec())), generators);
    CompletableFuture<Thread> started = new CompletableFuture<>();
    following =
        CompletableFuture.runAsync(
            () -> source.follow(config.source().url()),
            task -> started.complete(Thread.ofPlatform().daemon().name("audit-log").start(task)));
    follower = started.join();
  }

  /**
   * Returns once the source has had no write for {@code quiet}, every table is live, and all parts
   * have reported.
   *
   * @param delete whether to delete records from Kafka once they are summed
   * @param status takes a line each second
   */
  public Verdict finish(Duration quiet, boolean delete, Consumer<String> status) {
    Progress progress = new Progress(new DigestEvidence(), findings);
    try (Subscription reports = Subscription.toReports(connection, config.name(), progress)) {
      AuditedSource.Latest latest;
      Optional<String> obstacle;
      do {
        tick();
        if (delete) {
          output.deleteSummed();
        }
        latest = source.latest();
        obstacle = Optional.of("waiting for writes to stop");
        if (source.caughtUp() && source.quiet().compareTo(quiet) >= 0) {
          reports.start();
          reports.requireAlive();
          obstacle = progress.unfinished(columns.keySet(), 0, latest.pos());
        }
        status.accept(
            String.format(
                Locale.ROOT,
                "%,d records, %,d generated rows, %,d changes; %s",
                output.records(),
                source.generatedRows(),
                latest.changes(),
                obstacle.orElse("finishing")));
      } while (obstacle.isPresent() || !generating.isDone());
      generating.join();
      output.drainInto(balances, new Deadline(PATIENCE));
      if (delete) {
        output.deleteSummed();
      }
      return exchange(latest);
    } catch (TimeoutException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /** A part hears only what is written after it starts, so each repeats itself when it leaves. */
  private Verdict exchange(AuditedSource.Latest latest) {
    Share own =
        new Share(part.index(), latest.pos(), output.records(), findings.list(), balances.tables());
    Transaction message =
        new Transaction().message(channel, Slice.of(JsonMapper.shared().writeValueAsBytes(own)));
    try (StoreClient store = StoreClient.connect(config.source().url(), OWNER)) {
      store.commit(message);
      while (shares.size() < part.count()) {
        tick();
      }
      store.commit(message);
    }
    return judge(source.latest());
  }

  private Verdict judge(AuditedSource.Latest latest) {
    Findings all = new Findings();
    Balances total = new Balances();
    for (Share share : shares.values()) {
      share.findings().forEach(finding -> all.add("part " + share.part(), finding));
      share.tables().forEach(total::add);
      if (share.pos() != latest.pos()) {
        all.add("part " + share.part(), "writes began again while it finished");
      }
    }
    total
        .tables()
        .forEach((table, sums) -> {
          if (sums.sourceRows() != sums.outputRows() || sums.surplus() != 0) {
            all.add(table, DigestEvidence.differ(sums.sourceRows(), sums.outputRows()));
          }
        });
    long rows = total.tables().values().stream().mapToLong(Balances.Balance::outputRows).sum();
    long records = shares.values().stream().mapToLong(Share::records).sum();
    int tables = columns.size();
    return new Verdict(
        all.list(), tables, rows, latest.changes(), records, tables, 0, 0, 0, 0, 0, 0);
  }

  private void hear(String from, Slice content) {
    if (from.equals(channel)) {
      Share share = JsonMapper.shared().readValue(content.toArray(), Share.class);
      shares.put(share.part(), share);
    }
  }

  private void tick() {
    LockSupport.parkNanos(TICK.toNanos());
    if (following.isDone()) {
      throw new IllegalStateException(following.exceptionNow().getMessage());
    }
  }

  @Override
  public void close() {
    follower.interrupt();
    generators.shutdownNow();
    output.close();
  }
}
