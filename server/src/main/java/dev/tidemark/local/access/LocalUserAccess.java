package dev.tidemark.local.access;

import dev.tidemark.config.ConfigException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.FileSystems;
import java.nio.file.attribute.UserPrincipal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;
import org.slf4j.LoggerFactory;

/**
 * Keeps the machine's other users out of a broker on loopback. It goes by who owns the client's
 * socket, so a stock client of an admitted user needs no password.
 */
public final class LocalUserAccess implements Authorizer {
  private static final String USERS = "tidemark.users";
  private static final String ANYONE = "*";

  private final Map<String, Boolean> verdicts = new ConcurrentHashMap<>();
  private Set<UserPrincipal> admitted = Set.of();

  /** The broker properties that admit these users, this one and root; none if it stays open. */
  public static Map<String, String> settings(InetSocketAddress broker, List<String> users) {
    if (users.contains(ANYONE) || whyOpen(broker).isPresent()) {
      return Map.of();
    }
    users.forEach(LocalUserAccess::user);
    return Map.of(
        "authorizer.class.name",
        LocalUserAccess.class.getName(),
        "principal.builder.class",
        Caller.class.getName(),
        USERS,
        Stream.concat(Stream.of("0", SocketOwner.self().orElseThrow()), users.stream())
            .collect(Collectors.joining(":")));
  }

  /** Throws if the embedded broker would serve the network, and the config does not admit all. */
  public static void requireConsent(InetSocketAddress broker, List<String> users) {
    if (!isLoopback(broker) && !users.contains(ANYONE)) {
      throw new ConfigException(
          "the embedded broker has no passwords, and kafka.bootstrap is not on loopback; use 127.0.0.1, or set kafka.embedded_users = [\"*\"] to let whoever reaches it read every row");
    }
  }

  private static boolean isLoopback(InetSocketAddress broker) {
    InetAddress host = new InetSocketAddress(broker.getHostString(), 0).getAddress();
    return host != null && host.isLoopbackAddress();
  }

  /** A warning, if a broker at this address cannot tell who calls. */
  public static Optional<String> whyOpen(InetSocketAddress broker) {
    if (!isLoopback(broker)) {
      return Optional.of("the broker is not on loopback, so whoever reaches it can read every row");
    }
    return SocketOwner.self().isPresent()
        ? Optional.empty()
        : Optional.of("on this system, every local user can read every row from the broker");
  }

  @Override
  public void configure(Map<String, ?> properties) {
    admitted =
        Stream.of(String.valueOf(properties.get(USERS)).split(":"))
            .map(LocalUserAccess::user)
            .collect(Collectors.toSet());
  }

  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext request, List<Action> actions) {
    String userId = Caller.userId((RequestContext) request);
    boolean allowed = !userId.isEmpty() && verdicts.computeIfAbsent(userId, this::admits);
    return Collections.nCopies(
        actions.size(), allowed ? AuthorizationResult.ALLOWED : AuthorizationResult.DENIED);
  }

  private boolean admits(String userId) {
    if (admitted.contains(user(userId))) {
      return true;
    }
    LoggerFactory.getLogger(LocalUserAccess.class)
        .warn("refusing the user {}, who is not in kafka.embedded_users or --users", userId);
    return false;
  }

  /** By name or id. Two are equal if their ids are. */
  private static UserPrincipal user(String name) {
    try {
      return FileSystems.getDefault().getUserPrincipalLookupService().lookupPrincipalByName(name);
    } catch (IOException e) {
      throw new ConfigException("the broker cannot admit " + name + ": no such user");
    }
  }

  @Override
  public Map<Endpoint, CompletionStage<Void>> start(AuthorizerServerInfo server) {
    return server.endpoints().stream()
        .collect(Collectors.toMap(each -> each, _ -> CompletableFuture.completedFuture(null)));
  }

  @Override
  public Iterable<AclBinding> acls(AclBindingFilter filter) {
    return List.of();
  }

  @Override
  public List<CompletionStage<AclCreateResult>> createAcls(
      AuthorizableRequestContext request, List<AclBinding> bindings) {
    throw new SecurityDisabledException("this broker has no ACLs");
  }

  @Override
  public List<CompletionStage<AclDeleteResult>> deleteAcls(
      AuthorizableRequestContext request, List<AclBindingFilter> filters) {
    throw new SecurityDisabledException("this broker has no ACLs");
  }

  @Override
  public void close() {}
}
