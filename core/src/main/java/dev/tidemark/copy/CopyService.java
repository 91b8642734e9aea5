package dev.tidemark.copy;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.copy.planner.Planner;
import dev.tidemark.copy.reader.Limits;
import dev.tidemark.copy.reader.ReadCaps;
import dev.tidemark.copy.reader.ReaderPool;
import dev.tidemark.copy.reader.ReadingPorts;
import dev.tidemark.copy.reader.TaskQueue;
import dev.tidemark.copy.task.Message;
import dev.tidemark.merge.shard.Planning;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in copying: the planners of its shards and its readers. Safe to share. */
public final class CopyService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CopyService.class);

  private final ReadingPorts ports;
  private final Limits limits;
  private final int addedLagMillis;
  private final TaskQueue taskQueue;
  private final ReaderPool pool;
  private final Map<Integer, Planner> planners = new ConcurrentHashMap<>();

  /** {@code limits} are for all of this node's readers together. */
  public CopyService(ReadingPorts ports, Limits limits, int addedLagMillis) {
    this.addedLagMillis = addedLagMillis;
    this.ports = ports;
    this.limits = limits;
    taskQueue = new TaskQueue(ports.mailbox());
    pool = new ReaderPool(ports, limits, taskQueue);
  }

  /** A new planner for the shard, which takes the place of any earlier one. */
  public Planning planning(int shard) {
    Planner planner =
        new Planner(
            shard,
            ports.mailbox(),
            ports.progress(),
            ports.runs(),
            ports.random(),
            limits.chunkBytes(),
            addedLagMillis);
    planners.put(shard, planner);
    return planner;
  }

  /** Never blocks. */
  public void deliver(String from, int shard, byte[] bytes) {
    Message message;
    try {
      message = Message.decode(bytes);
    } catch (DamagedDataException | IllegalStateException e) {
      LOG.warn("Dropped a message from {}: {}", from, e.getMessage());
      return;
    }
    if (message instanceof Message.Report report) {
      Optional.ofNullable(planners.get(shard)).ifPresent(planner -> planner.deliver(from, report));
    } else {
      taskQueue.accept(shard, message, ReaderPool.nowMillis());
      if (!(message instanceof Message.Release)) {
        pool.wake();
      }
    }
  }

  public void assign(Assignment assignment) {
    int readerCount = assignment.readers().getOrDefault(ports.mailbox().self(), 0);
    pool.caps().assign(assignment, readerCount);
    pool.resize(readerCount);
  }

  /** Why reads are being tried again and again, if they are. */
  public Optional<String> lastingFailure() {
    return pool.lastingFailure();
  }

  public int activeReads() {
    return pool.activeReads();
  }

  public int busyThousandths() {
    return pool.busyThousandths();
  }

  public ReadCaps caps() {
    return pool.caps();
  }

  public long rowsRead() {
    return taskQueue.rowsRead();
  }

  public long bytesRead() {
    return taskQueue.bytesRead();
  }

  @Override
  public void close() {
    pool.close();
  }
}
