package dev.tidemark.kafka.protocol.send;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;

/** Has a broker refuse one node's requests to commit, and allow all else. */
public final class DoomedCommits extends StandardAuthorizer {
  static final String NODE = "doomed";

  @Override
  public Map<Endpoint, CompletableFuture<Void>> start(AuthorizerServerInfo server) {
    return server.endpoints().stream()
        .collect(Collectors.toMap(one -> one, _ -> CompletableFuture.completedFuture(null)));
  }

  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext request, List<Action> actions) {
    boolean isDoomed =
        request.requestType() == ApiKeys.END_TXN.id && request.clientId().contains(NODE);
    return Collections.nCopies(
        actions.size(), isDoomed ? AuthorizationResult.DENIED : AuthorizationResult.ALLOWED);
  }
}
