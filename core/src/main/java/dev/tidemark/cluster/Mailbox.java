package dev.tidemark.cluster;

import java.util.Optional;

/** Small messages between nodes, which may be lost or late. Safe to share between threads. */
public interface Mailbox {
  /** This node's id. No two runs of a process share one. */
  String self();

  /** Does not block. {@code shard} says which shard's work the message concerns. */
  void send(String node, int shard, byte[] message);

  /** Empty until a coordinator has spoken. */
  Optional<Assignment> assignment();
}
