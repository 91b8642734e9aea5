package dev.tidemark.store.client;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Where a store is: {@code store://[:secret@]host[:port][?replicas=host:port,...]}.
 *
 * @param address the primary's {@code host:port}
 * @param secret empty if there is none
 */
public record StoreUrl(String address, String secret, List<String> replicas) {
  public static final int DEFAULT_PORT = 7400;
  private static final String REPLICAS = "replicas=";
  private static final String FORM =
      "a store's URL has the form store://[:secret@]host:port[?replicas=host:port,...]";

  /** Throws {@link IllegalArgumentException}, whose message does not repeat the URL. */
  public static StoreUrl parse(String url) {
    URI uri = uri(url);
    String query = uri.getQuery();
    if (query != null && !query.startsWith(REPLICAS)) {
      throw new IllegalArgumentException(FORM);
    }
    List<String> replicas =
        query == null
            ? List.of()
            : Arrays.stream(query.substring(REPLICAS.length()).split(",", -1))
                .map(replica -> address(uri("store://" + replica)))
                .toList();
    String user = Objects.requireNonNullElse(uri.getUserInfo(), "");
    return new StoreUrl(address(uri), user.substring(user.indexOf(':') + 1), replicas);
  }

  /** Resolves {@code host:port}. */
  public static InetSocketAddress socketAddress(String address) {
    URI uri = uri("store://" + address);
    return new InetSocketAddress(uri.getHost(), port(uri));
  }

  /** Another server of the same store. */
  public StoreUrl at(String otherAddress) {
    return new StoreUrl(otherAddress, secret, List.of());
  }

  /** Leaves out the secret. */
  @Override
  public String toString() {
    return "store://" + address;
  }

  private static String address(URI uri) {
    return uri.getHost() + ":" + port(uri);
  }

  private static int port(URI uri) {
    return uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort();
  }

  /** The parser's own exception is dropped, as it quotes the secret. */
  @SuppressWarnings("UnusedException")
  private static URI uri(String url) {
    try {
      URI uri = new URI(url);
      if (!"store".equals(uri.getScheme()) || uri.getHost() == null || uri.getPort() > 0xFFFF) {
        throw new IllegalArgumentException(FORM);
      }
      return uri;
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(FORM);
    }
  }
}
