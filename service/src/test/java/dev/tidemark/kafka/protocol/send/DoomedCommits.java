package dev.tidemark.kafka.protocol.send;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;

/** Has a broker hinder the nodes with these names, and allow all else. */
public final class DoomedCommits extends StandardAuthorizer {
  /** Its requests to commit are refused. */
  static final String NODE = "doomed";

  /** Its first request to commit gets no answer, and has no effect. */
  static final String UNHEARD = "unheard";

  /** The tables' topics are denied to it. */
  static final String BLIND = "blind";

  /** It may do all but read them. */
  static final String WRITER = "writer";

  /** It may do all but write to them. */
  static final String READER = "reader";

  /** Its third transaction opens, and can write nothing. */
  static final String BRIEF = "twice";

  private final Map<String, Integer> briefCommits = new ConcurrentHashMap<>();
  private final CountDownLatch askedTwice = new CountDownLatch(2);

  @Override
  public Map<Endpoint, CompletableFuture<Void>> start(AuthorizerServerInfo server) {
    return server.endpoints().stream()
        .collect(Collectors.toMap(one -> one, _ -> CompletableFuture.completedFuture(null)));
  }

  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext request, List<Action> actions) {
    return actions.stream()
        .map(one -> denies(request, one) ? AuthorizationResult.DENIED : AuthorizationResult.ALLOWED)
        .toList();
  }

  private boolean denies(AuthorizableRequestContext request, Action action) {
    String client = request.clientId();
    if (client.contains(BRIEF)
        && action.resourcePattern().resourceType() == ResourceType.TRANSACTIONAL_ID) {
      int commits = request.requestType() == ApiKeys.END_TXN.id ? 1 : 0;
      return briefCommits.merge(action.resourcePattern().name(), commits, Integer::sum) == 2
          && request.requestType() == ApiKeys.PRODUCE.id;
    }
    if (request.requestType() == ApiKeys.END_TXN.id) {
      return client.contains(NODE) || (client.contains(UNHEARD) && holdsIfFirst());
    }
    return action.resourcePattern().name().contains(".public.")
        && (client.contains(BLIND)
            || (client.contains(READER) && action.operation() == AclOperation.WRITE)
            || (client.contains(WRITER) && action.operation() == AclOperation.READ));
  }

  private boolean holdsIfFirst() {
    askedTwice.countDown();
    boolean isFirst = askedTwice.getCount() > 0;
    try {
      askedTwice.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return isFirst;
  }
}
