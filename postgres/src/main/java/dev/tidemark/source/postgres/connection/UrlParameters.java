package dev.tidemark.source.postgres.connection;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.postgresql.PGProperty;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/**
 * Turns a URL's parameters into the JDBC driver's. The driver ignores a name that it does not know,
 * and it spells some of libpq's differently, so each parameter is translated or refused here.
 */
final class UrlParameters {
  /** libpq's names, each with the driver's names that together do the same. */
  private static final Map<String, List<String>> RENAMED =
      Map.of(
          "channel_binding", List.of("channelBinding"),
          "connect_timeout", List.of("connectTimeout", "socketTimeout"),
          "krbsrvname", List.of("kerberosServerName"),
          "require_auth", List.of("requireAuth"),
          "sslnegotiation", List.of("sslNegotiation"));

  /** Parameters that cannot be changed, each with the values that ask for what happens anyway. */
  private static final Map<String, List<String>> FIXED =
      Map.of(
          "client_encoding", List.of("UTF8", "utf8", "UTF-8", "utf-8"),
          "gssencmode", List.of("disable"),
          "gssEncMode", List.of("disable"),
          "keepalives", List.of("1"),
          "tcpKeepAlive", List.of("true"),
          "load_balance_hosts", List.of("disable"),
          "sslcompression", List.of("0"),
          "sslsni", List.of("1"),
          "target_session_attrs", List.of("any", "primary", "read-write"),
          "targetServerType", List.of("any", "primary"));

  /** The driver knows these, but Tidemark would override them or cannot work under them. */
  private static final Set<String> RESERVED =
      Set.of(
          "ApplicationName",
          "PGDBNAME",
          "PGHOST",
          "PGPORT",
          "assumeMinServerVersion",
          "currentSchema",
          "loadBalanceHosts",
          "logServerErrorDetail",
          "preferQueryMode",
          "readOnly",
          "replication",
          "service");

  private UrlParameters() {}

  static Properties forDriver(Map<String, String> parameters) {
    Properties properties = new Properties();
    parameters.forEach(
        (name, value) -> driverNames(name, value).forEach(own -> properties.put(own, value)));
    verifyServerAsLibpqDoes(properties);
    if (!properties.containsKey("sslfactory") && ClientKeySockets.serve(properties)) {
      properties.setProperty("sslfactory", ClientKeySockets.class.getName());
    }
    return properties;
  }

  private static List<String> driverNames(String name, String value) {
    List<String> allowed = FIXED.get(name);
    if (allowed != null) {
      if (!allowed.contains(value)) {
        throw refusal(name, "can only be " + String.join(" or ", allowed));
      }
      return List.of();
    }
    if (name.equals("ssl")) {
      throw refusal(name, "means different things to psql and to JDBC; write sslmode instead");
    }
    if (name.equals("application_name")) {
      throw refusal(name, "cannot be set, as Tidemark knows its own connections by their names");
    }
    if (!RENAMED.containsKey(name)
        && (PGProperty.forName(name) == null || RESERVED.contains(name))) {
      throw refusal(name, "is not supported");
    }
    return RENAMED.getOrDefault(name, List.of(name));
  }

  /**
   * Under {@code require} libpq checks the server if it has a root certificate; the driver never.
   */
  private static void verifyServerAsLibpqDoes(Properties properties) {
    String root = properties.getProperty("sslrootcert");
    String mode =
        properties.getProperty("sslmode", "system".equals(root) ? "verify-full" : "prefer");
    if ("system".equals(root)) {
      if (!mode.equals("verify-full")) {
        throw refusal("sslrootcert", "can be system only with sslmode=verify-full");
      }
      if (properties.containsKey("sslcert") || properties.containsKey("sslkey")) {
        throw refusal("sslrootcert", "cannot be system with a client certificate; name a file");
      }
      properties.remove("sslrootcert");
      properties.setProperty("sslmode", mode);
      properties.setProperty("sslfactory", DefaultJavaSSLFactory.class.getName());
    } else if (mode.equals("require")) {
      if (root != null
          || Files.exists(ClientKeySockets.file(properties, "sslrootcert", "root.crt"))) {
        properties.setProperty("sslmode", "verify-ca");
      }
    } else if (root != null && !mode.startsWith("verify-")) {
      throw refusal("sslrootcert", "needs sslmode=verify-full, verify-ca or require");
    }
  }

  private static IllegalArgumentException refusal(String name, String reason) {
    return new IllegalArgumentException("the parameter " + name + " " + reason);
  }
}
