package dev.tidemark.source.store;

import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreUrl;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The store, for one pipeline. Its cursor and the channel of its marks have the pipeline's name.
 */
public final class StoreSource implements Source {
  private final SourceOptions options;
  private final StoreUrl url;
  private final AtomicInteger sessions = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  public StoreSource(SourceOptions options) {
    this.options = options;
    this.url = StoreUrl.parse(options.url());
  }

  @Override
  public String address() {
    return url.address();
  }

  @Override
  public Session connect(String owner) {
    List<String> replicas = new ArrayList<>(url.replicas());
    Collections.rotate(replicas, sessions.getAndIncrement());
    return new StoreSession(
        open(owner), new Replicas(url, replicas, ownerName(options, owner)), options);
  }

  @Override
  public LogTail tail(String owner) {
    StoreClient client = open(owner);
    try {
      return Calls.get(() -> new StoreTail(client, options));
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  @Override
  public SourceAdmin admin() {
    return new StoreAdmin(this, url, options);
  }

  /** Two pipelines may have nodes of one name. */
  static String ownerName(SourceOptions options, String owner) {
    return options.pipeline() + "/" + owner;
  }

  StoreClient open(String owner) {
    return Calls.get(() -> new StoreClient(url, ownerName(options, owner)));
  }
}
