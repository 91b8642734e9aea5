package dev.tidemark.local.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.util.Optional;
import kafka.server.KafkaRequestHandler$;
import org.apache.kafka.common.network.ServerConnectionId;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.security.auth.AuthenticationContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.KafkaPrincipalBuilder;
import org.jspecify.annotations.Nullable;

/** Who is behind one connection to the broker. Kafka makes one of these as it accepts each. */
public final class Caller extends KafkaPrincipal implements KafkaPrincipalBuilder {
  private volatile @Nullable String userId;

  public Caller() {
    super(USER_TYPE, "local");
  }

  /** Empty if the connection has been closed, or comes from another machine. */
  static String userId(RequestContext request) {
    Caller caller = (Caller) request.principal;
    String known = caller.userId;
    if (known == null) {
      known = ServerConnectionId.fromString(request.connectionId).flatMap(Caller::owner).orElse("");
      caller.userId = known;
    }
    return known;
  }

  private static Optional<String> owner(ServerConnectionId id) {
    return SocketOwner.of(
        new InetSocketAddress(id.remoteHost(), id.remotePort()),
        new InetSocketAddress(id.localHost(), id.localPort()));
  }

  /** The context lacks the client's port, so the user is looked up with the first request. */
  @Override
  public KafkaPrincipal build(AuthenticationContext context) {
    return this;
  }

  /**
   * The broker passes a request such as deleting a topic on to its controller unchecked, and with
   * no port. Only the handler's thread knows which connection it came from.
   */
  @Override
  public byte[] serialize(KafkaPrincipal principal) {
    var request =
        KafkaRequestHandler$.MODULE$.kafka$server$KafkaRequestHandler$$threadCurrentRequest().get();
    return (request == null ? "" : userId(request.context())).getBytes(UTF_8);
  }

  @Override
  public KafkaPrincipal deserialize(byte[] bytes) {
    Caller forwarded = new Caller();
    forwarded.userId = new String(bytes, UTF_8);
    return forwarded;
  }
}
