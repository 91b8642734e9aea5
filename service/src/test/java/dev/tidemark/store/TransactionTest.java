package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.assertRefused;
import static dev.tidemark.store.EmbeddedStore.row;
import static dev.tidemark.store.EmbeddedStore.same;
import static dev.tidemark.store.protocol.StoreException.Reason.DUPLICATE;
import static dev.tidemark.store.protocol.StoreException.Reason.INVALID;
import static dev.tidemark.store.protocol.StoreException.Reason.NO_SUCH_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.client.CommitPipeline;
import dev.tidemark.store.client.OpenTransaction;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.protocol.Visibility;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TransactionTest {
  @TempDir private Path directory;
  @AutoClose private EmbeddedStore store;
  private long keyed;
  private long keyless;

  @BeforeEach
  void createTables() {
    store = new EmbeddedStore(directory);
    keyed = store.create(EmbeddedStore.keyedSpec("orders"));
    keyless = store.create(EmbeddedStore.keylessSpec("scans", List.of(List.of(1))));
  }

  @Test
  void deletesOneOfManyIdenticalRows() {
    store.commit(new Transaction().insert(keyless, row(1, 7, "x"), 200_000));
    Commit delete = store.commit(new Transaction().delete(keyless, same(1, 7), 1));

    assertThat(delete.rows()).isEqualTo(1);
    assertThat(store.rows(keyless)).isEqualTo(Map.of(row(1, 7, "x"), 199_999L));
    assertThat(new LoggedRows(store.client()).rows(keyless, store.client().look(0).visibility()))
        .isEqualTo(store.rows(keyless));
    assertThat(store.client().list().getLast())
        .extracting(Reply.Listing::rows, Reply.Listing::writes)
        .containsExactly(199_999L, 200_001L);
  }

  /** A commit this large is applied in several writes, and the row is stored between them. */
  @Test
  void aRowThatExistsOnlyInsideATransactionCannotBeDeletedByAnother() {
    List<Condition> passing =
        List.of(Condition.same(0, "1"), Condition.same(1, "1"), Condition.same(2, "passing"));
    Transaction large =
        new Transaction()
            .insert(keyless, row(1, 1, "passing"))
            .insert(keyless, row(2, 2, "filler"), 1_000_000)
            .delete(keyless, passing, 1);
    CompletableFuture<Commit> applied = CompletableFuture.supplyAsync(() -> store.commit(large));
    long found = 0;
    try (StoreClient rival = store.connect()) {
      while (!applied.isDone()) {
        OpenTransaction delete = rival.begin(new Transaction().delete(keyless, passing, 1));
        found += delete.rows();
        delete.rollBack();
      }
    }
    assertThat(applied.join().rows()).isEqualTo(1_000_002);
    assertThat(found).isZero();
  }

  @Test
  void anOperationSeesThoseBeforeIt() {
    store.commit(new Transaction().insert(keyed, row(1, 1)).insert(keyless, row(1, 1), 2));
    store.commit(
        new Transaction()
            .insert(keyed, row(2, 1))
            .update(keyed, same(1, 1), List.of(Edit.add(1, 4)), Transaction.ALL)
            .delete(keyed, same(0, 1), 1)
            .insert(keyed, row(1, null, "again"))
            .insert(keyless, row(1, 1))
            .delete(keyless, same(1, 1), 2)
            .update(keyless, List.of(), List.of(Edit.set(2, "left")), Transaction.ALL));

    assertThat(store.rows(keyed)).containsOnlyKeys(row(2, 5), row(1, null, "again"));
    assertThat(store.rows(keyless)).isEqualTo(Map.of(row(1, 1, "left"), 1L));
  }

  @Test
  void aRefusedTransactionLeavesNothing() {
    store.commit(new Transaction().insert(keyed, row(1)));
    Map<Slice, StoreException.Reason> refused =
        Map.of(
            row(1, 2), DUPLICATE,
            row(null, 2), INVALID,
            row("02"), INVALID,
            row(3, 1, "a", "extra"), INVALID,
            row(3, 1, "\0"), INVALID,
            Slice.of(new byte[] {2, '3', 0}), INVALID);
    refused.forEach((image, reason) ->
        assertRefused(
            reason,
            () -> store.commit(new Transaction().insert(keyed, row(9)).insert(keyed, image))));
    assertRefused(NO_SUCH_TABLE, () -> store.commit(new Transaction().insert(999, row(1))));
    assertRefused(DUPLICATE, () -> store.create(EmbeddedStore.keyedSpec("orders")));

    assertThat(store.rows(keyed)).containsOnlyKeys(row(1));
    assertThat(store.client().look(0).visibility().running()).isEmpty();
  }

  @Test
  void aPipelineAnswersInOrderAndGoesOnAfterARefusal() {
    List<CompletableFuture<Commit>> results = new ArrayList<>();
    try (CommitPipeline pipeline = store.client().pipeline(16)) {
      for (int id = 0; id < 50; id++) {
        results.add(pipeline.submit(new Transaction().insert(keyed, row(id / 2 * 2, 0))));
        results.add(
            pipeline.submit(
                new Transaction().update(keyed, same(0, id / 2 * 2), List.of(Edit.add(1, 1)), 1)));
      }
    }
    for (int id = 0; id < 100; id++) {
      assertThat(results.get(id).isCompletedExceptionally()).isEqualTo(id % 4 == 2);
    }
    assertThat(store.rows(keyed)).hasSize(25).containsKeys(row(0, 2), row(48, 2));
  }

  @Test
  void aRowStaysLockedUntilItsCommitIsVisible() {
    store.commit(new Transaction().insert(keyed, row(1, 0)).insert(keyless, row(1), 2));
    Transaction bump = new Transaction().update(keyed, same(0, 1), List.of(Edit.add(1, 1)), 1);
    try (StoreClient slow = store.connect()) {
      OpenTransaction unseen = slow.begin(bump.delete(keyless, same(0, 1), 1));
      unseen.log();
      assertThat(store.commit(new Transaction().delete(keyless, same(0, 1), 1)).rows()).isOne();
      CompletableFuture<Commit> rival = commitBehind(bump);
      assertThat(store.rows(keyed)).containsOnlyKeys(row(1, 0));
      assertThat(store.client().status().writers()).isOne();
      unseen.finish();
      assertThat(rival.join().rows()).as("no keyless copy was left").isOne();
    }
    assertThat(store.rows(keyed)).containsOnlyKeys(row(1, 2));
    assertThat(store.rows(keyless)).isEmpty();
  }

  @Test
  void aTruncateWaitsForUnseenWritersButNotForReaders() {
    store.commit(new Transaction().insert(keyless, row(1)));
    try (StoreClient writer = store.connect();
        StoreClient reader = store.connect();
        StoreSnapshot before = reader.snapshot(keyless, null)) {
      OpenTransaction unseen = writer.begin(new Transaction().insert(keyless, row(2)));
      long pos = unseen.log().pos();
      CompletableFuture<Commit> truncate = commitBehind(new Transaction().truncate(keyless));
      assertThat(store.client().status().logEnd()).isEqualTo(pos);
      unseen.finish();
      truncate.join();

      assertThat(store.rows(keyless)).isEmpty();
      assertThat(EmbeddedStore.count(images -> before.readAll(keyless, images)))
          .containsOnlyKeys(row(1));
    }
  }

  @Test
  void aReadThatBeginsAfterATruncateIsLoggedSeesIt() {
    try (StoreClient writer = store.connect()) {
      OpenTransaction truncate = writer.begin(new Transaction().truncate(keyless));
      truncate.log();
      CompletableFuture<Visibility> read =
          CompletableFuture.supplyAsync(() -> store.client().snapshot(keyless, null).visibility());
      assertThat(read.copy()).failsWithin(Duration.ofMillis(100));
      truncate.finish();
      assertThat(read.join().sees(truncate.txid())).isTrue();
    }
  }

  @Test
  void aLostConnectionRollsBackUnlessItsCommitIsLogged() {
    try (StoreClient open = store.connect();
        StoreClient logged = store.connect()) {
      open.begin(new Transaction().insert(keyed, row(1, 0)));
      logged.begin(new Transaction().insert(keyed, row(2, 0))).log();
    }
    store.commit(new Transaction().insert(keyed, row(1, 1)));
    assertRefused(DUPLICATE, () -> store.commit(new Transaction().insert(keyed, row(2, 1))));
    assertThat(store.rows(keyed)).containsOnlyKeys(row(1, 1), row(2, 0));
  }

  @Test
  void rewritesSurviveARestartAndReachAReplica(@TempDir Path replicaDirectory) {
    store.commit(new Transaction().insert(keyless, row(1, 5, "a"), 2).insert(keyless, row(1, 5)));
    try (EmbeddedStore replica = store.replica(replicaDirectory)) {
      assertThat(store.rowsOn(replica, keyless)).hasSize(2);
      ColumnSpec flag = new ColumnSpec("flag", ColumnType.BOOLEAN, false);
      store.commit(new Transaction().define(new Operation.AddColumn(keyless, flag, "t")));
      store.commit(
          new Transaction()
              .define(new Operation.DropColumn(keyless, 2))
              .define(new Operation.Rename(keyless, "public", "renamed"))
              .delete(keyless, same(1, 5), 1));
      assertThat(store.rowsOn(replica, keyless)).isEqualTo(Map.of(row(1, 5, "t"), 2L));
    }
    store.restart();
    assertThat(store.rows(keyless)).isEqualTo(Map.of(row(1, 5, "t"), 2L));
    assertThat(store.client().list())
        .extracting(Reply.Listing::name)
        .containsExactly("orders", "renamed");
  }

  /** Commits on another connection, and shows that the commit is kept waiting. */
  private CompletableFuture<Commit> commitBehind(Transaction transaction) {
    CompletableFuture<Commit> commit =
        CompletableFuture.supplyAsync(() -> {
          try (StoreClient other = store.connect()) {
            return other.commit(transaction);
          }
        });
    assertThat(commit.copy()).failsWithin(Duration.ofMillis(100));
    return commit;
  }
}
