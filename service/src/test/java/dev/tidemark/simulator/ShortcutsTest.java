package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Plants each tempting shortcut in a copy of the real merge, and expects the simulator to see it.
 */
class ShortcutsTest {
  private static final Path SOURCES = Path.of("src/main/java/dev/tidemark");
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final int SEEDS = 3000;

  /** Each is a list of edits: a file, the text to find, and what to put in its place. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Shortcut {
    DROP_TOUCHED_ROWS(
        "merger/Reconciler", "count += window.count();", "count = Math.max(0, window.count());"),
    REPLAY_WHOLE_WINDOW("merger/Windows", "!high.token().sees(txid)", "true"),
    WINDOW_STARTS_AT_LOW_MARK(
        "merger/Windows",
        "open.putIfAbsent(",
        "if (open.isEmpty()) { backlog.trim(Long.MAX_VALUE); } open.putIfAbsent("),
    CLASSIFY_UPDATE_BY_AFTER(
        "merger/Follower",
        "boolean early =",
        "if (before != null && after != null) {"
            + " before = new Half(before.image(), before.hash(), after.covered()); } boolean early ="),
    ACCEPT_OVERLAPPING_CHUNK("merger/Copy", "coverage.admits(high.chunk())", "true"),
    APPLY_RESENT_ENTRIES("journal/Sequencer", "if (pos > cursor.pos() ||", "if (true ||"),
    ACCEPT_HOLES("journal/Sequencer", "return false;", ""),
    NO_BARRIER("merger/Copy", "readsNothing ? 0 : UNKNOWN", "0"),
    ACCEPT_OLD_GENERATION(
        "merger/Copy",
        "high.generation() == terms.generation()",
        "true",
        "merger/Lifecycle",
        "low.generation() == lane.generation()",
        "true",
        "merger/Follower",
        "copy.repair() && !high.repair()",
        "false"),
    COMMIT_BEFORE_BATCHES_ARE_STORED(
        "delivery/Delivery",
        "next.putAll(turn.writePlain(",
        "if (turn.commits()) { turn.commit(offsets(), () -> {}); } next.putAll(turn.writePlain("),
    PLAIN_BEFORE_WITHHELD_IS_COMMITTED(
        "delivery/Delivery", "next.putAll(turn.awaitCommits());", ""),
    NO_LEASE(
        "delivery/Delivery",
        "nowMillis() - provenMillis.get()",
        "provenMillis.get() == NEVER ? Long.MAX_VALUE : 0"),
    NO_WAIT_UNDER_A_NEW_ID("delivery/Takeover", "partitions.pause(delivery.lingerMillis());", ""),
    READ_BEFORE_FENCING(
        "delivery/Takeover",
        "fenceAndRead(scans, hasCheckpoint ? start : null);",
        "partitions.read(scans); partitions.commitOver(all, hasCheckpoint ? start : null);",
        "delivery/TailScan",
        "whole && fenced",
        "whole"),
    TRUST_THAT_MARKERS_ARRIVE(
        "delivery/Takeover",
        "scan.isFenced() || !scan.hasBegun()",
        "true",
        "delivery/TailScan",
        "whole && fenced",
        "whole"),
    IGNORE_TAILS("delivery/Tails", "awaited.isEmpty() && doubted.isEmpty()", "true"),
    TRUST_A_TRIMMED_TAIL("delivery/TailScan", "whole &= offset == next;", ""),
    TRUST_A_TOPIC_MADE_AGAIN("delivery/TailScan", "presentId != topicId", "false"),
    COMMIT_WHILE_CATCHING_UP(
        "shard/Playback",
        "phase == Phase.EMIT && sequencer",
        "phase.compareTo(Phase.CATCH_UP) >= 0 && sequencer"),
    ANSWER_A_LOSS_WHILE_CATCHING_UP("shard/Playback", "merger.beginCatchingUp();", ""),
    GO_ON_BELOW_THE_TAILS("shard/Playback", "? tails.lastPos() : 0", "? 0 : 0"),
    PUBLISH_A_LOSS_AT_ONCE("merger/Ledger", "as lost.\n    shard.output.withhold();", "as lost.\n"),
    RECORDS_BEFORE_THEIR_SCHEMA(
        "merger/Ledger",
        "shard.output.withhold();\n    shard.output.schema(",
        "shard.output.schema(");

    private final List<String> edits;

    Shortcut(String... edits) {
      this.edits = List.of(edits);
    }
  }

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void isCaught(Shortcut shortcut) throws Exception {
    try (URLClassLoader planted = plant(shortcut)) {
      Method run =
          planted.loadClass(Simulation.class.getName()).getMethod("run", long.class, Path.class);

      assertThat(LongStream.range(0, SEEDS).parallel().anyMatch(seed -> fails(run, seed))).isTrue();
    }
  }

  private boolean fails(Method run, long seed) {
    try {
      run.invoke(null, seed, folder);
      return false;
    } catch (InvocationTargetException e) {
      // Only the oracle's verdict counts, not a crash of the planted code.
      return e.getCause().getCause() instanceof AssertionError;
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot run the simulation", e);
    }
  }

  private URLClassLoader plant(Shortcut shortcut) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", folder.toString()));
    for (int index = 0; index < shortcut.edits.size(); index += 3) {
      Path original = SOURCES.resolve(shortcut.edits.get(index) + ".java");
      String source = Files.readString(original);
      assertThat(source).containsOnlyOnce(shortcut.edits.get(index + 1));
      String edited = source.replace(shortcut.edits.get(index + 1), shortcut.edits.get(index + 2));
      arguments.add(Files.writeString(folder.resolve(original.getFileName()), edited).toString());
    }
    String[] command = arguments.toArray(String[]::new);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, command)).isZero();
    List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }
}
