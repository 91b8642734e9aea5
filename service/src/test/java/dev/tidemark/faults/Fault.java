package dev.tidemark.faults;

import dev.tidemark.testing.Programs;
import dev.tidemark.testing.TcpProxy.Cut;
import dev.tidemark.testing.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;

/** What can happen to one node. */
enum Fault {
  KILL,
  /** Killed, and back with an empty disk. */
  EMPTY_DISK,
  /** Killed, and back with the disk as it was when the node was first struck. */
  OLD_DISK,
  /** Frozen, and woken after a successor took over. */
  FREEZE,
  CLEAN_STOP,
  SOURCE_CUT,
  SOURCE_REQUESTS_CUT,
  SOURCE_REPLIES_CUT,
  KAFKA_CUT,
  KAFKA_REQUESTS_CUT,
  KAFKA_REPLIES_CUT;

  /** A merger needs no source, and a reader's slots need not move for the copy to go on. */
  boolean displaces(Role role) {
    return role != Role.READER && !(role == Role.MERGER && name().startsWith("SOURCE"));
  }

  void inflict(TestNode node) {
    switch (this) {
      case KILL, EMPTY_DISK, OLD_DISK -> node.kill();
      case FREEZE -> node.freeze();
      case CLEAN_STOP -> node.beginStop();
      case SOURCE_CUT -> node.toSource().cut(Cut.BOTH);
      case SOURCE_REQUESTS_CUT -> node.toSource().cut(Cut.REQUESTS);
      case SOURCE_REPLIES_CUT -> node.toSource().cut(Cut.REPLIES);
      case KAFKA_CUT -> node.toKafka().cut(Cut.BOTH);
      case KAFKA_REQUESTS_CUT -> node.toKafka().cut(Cut.REQUESTS);
      case KAFKA_REPLIES_CUT -> node.toKafka().cut(Cut.REPLIES);
    }
    if (!Files.exists(oldDisk(node)) && node.process() == null) {
      Programs.copy(node.disk(), oldDisk(node));
    }
  }

  /** Leaves a node that is down ready to be started. */
  void heal(TestNode node) {
    switch (this) {
      case EMPTY_DISK -> Programs.delete(node.disk());
      case OLD_DISK -> Programs.copy(oldDisk(node), node.disk());
      case FREEZE -> node.wake();
      case CLEAN_STOP -> node.stop();
      default -> {
        node.toSource().cut(Cut.NONE);
        node.toKafka().cut(Cut.NONE);
      }
    }
  }

  private static Path oldDisk(TestNode node) {
    return node.disk().resolveSibling("old-disk");
  }
}
