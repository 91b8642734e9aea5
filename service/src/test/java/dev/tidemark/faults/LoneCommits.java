package dev.tidemark.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;

/**
 * Runs in each broker, and lets a test have one of them log commits that no follower gets. Its
 * switches are files in the brokers' common folder, so they outlast a restart.
 */
public final class LoneCommits extends StandardAuthorizer {
  enum Switch {
    /** Requests to commit wait in the broker. */
    HOLDS_COMMITS,
    /** Its followers can fetch nothing. */
    HAS_NO_FOLLOWERS,
    /** It has sent another broker a marker while it had no followers. That broker turns this on. */
    HAS_SENT_MARKERS;

    boolean isOn(Path folder, int broker) {
      return Files.exists(file(folder, broker));
    }

    void set(Path folder, int broker, boolean on) {
      try {
        if (on) {
          Files.write(file(folder, broker), new byte[0]);
        } else {
          Files.deleteIfExists(file(folder, broker));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private Path file(Path folder, int broker) {
      return folder.resolve(name() + "-" + broker);
    }
  }

  private static final long NAP_NANOS = 10_000_000;

  private volatile Path folder;
  private volatile int broker;

  @Override
  public void configure(Map<String, ?> settings) {
    super.configure(settings);
    folder = Path.of(settings.get("log.dirs").toString()).getParent().getParent();
    broker = Integer.parseInt(settings.get("node.id").toString());
  }

  @Override
  public Map<Endpoint, CompletableFuture<Void>> start(AuthorizerServerInfo server) {
    return server.endpoints().stream()
        .collect(Collectors.toMap(one -> one, _ -> CompletableFuture.completedFuture(null)));
  }

  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext request, List<Action> actions) {
    ApiKeys type = ApiKeys.forId(request.requestType());
    while (type == ApiKeys.END_TXN && Switch.HOLDS_COMMITS.isOn(folder, broker)) {
      LockSupport.parkNanos(NAP_NANOS);
    }
    if (type == ApiKeys.WRITE_TXN_MARKERS) {
      noteMarkersFrom(Integer.parseInt(request.clientId().replaceAll("\\D", "")));
    }
    boolean denies =
        type == ApiKeys.FETCH
            && request.listenerName().equals("CLIENT")
            && actions.stream()
                .anyMatch(one -> one.resourcePattern().resourceType() == ResourceType.CLUSTER)
            && Switch.HAS_NO_FOLLOWERS.isOn(folder, broker);
    return Collections.nCopies(
        actions.size(), denies ? AuthorizationResult.DENIED : AuthorizationResult.ALLOWED);
  }

  private void noteMarkersFrom(int sender) {
    if (sender != broker && Switch.HAS_NO_FOLLOWERS.isOn(folder, sender)) {
      Switch.HAS_SENT_MARKERS.set(folder, sender, true);
    }
  }
}
