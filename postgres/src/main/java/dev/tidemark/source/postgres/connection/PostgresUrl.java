package dev.tidemark.source.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A URL as libpq reads it: {@code
 * postgresql://user:password@one:5432,two/database?sslmode=require}. Whatever cannot be given
 * libpq's meaning is refused by name.
 */
public final class PostgresUrl {
  private static final Pattern FORM =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:/?]*)(?::(?<password>[^/?]*))?@)?(?<servers>[^/?@]*)"
              + "(?:/(?<dbname>[^?@]*))?(?:\\?(?<query>.*))?");

  private static final Pattern SERVER =
      Pattern.compile("(?:\\[(?<address>[^]]+)]|(?<name>[^:]*))(?::(?<port>\\d*))?");

  /** Each is {@code host:port}. */
  private final List<String> servers;

  private final String database;
  private final Properties properties;

  /** Throws {@link IllegalArgumentException}, which never quotes a value, if it cannot be used. */
  public PostgresUrl(String url) {
    Map<String, String> parameters = parameters(url);
    parameters.putIfAbsent("user", System.getProperty("user.name"));
    servers = servers(parameters.remove("host"), parameters.remove("port"));
    database = Objects.requireNonNullElse(parameters.remove("dbname"), parameters.get("user"));
    properties = UrlParameters.forDriver(parameters);
  }

  private PostgresUrl(PostgresUrl all, String server) {
    servers = List.of(server);
    database = all.database;
    properties = all.properties;
  }

  /** One URL for each of the hosts, in the order given. */
  public List<PostgresUrl> servers() {
    return servers.stream().map(server -> new PostgresUrl(this, server)).toList();
  }

  /** Hosts, ports and database. */
  public String address() {
    return String.join(",", servers) + "/" + database;
  }

  public String user() {
    return properties.getProperty("user", "");
  }

  /** Holds no credentials; they are in {@link #properties}. */
  public String jdbcUrl() {
    return "jdbc:postgresql://"
        + String.join(",", servers)
        + "/"
        + URLEncoder.encode(database, UTF_8);
  }

  /** A fresh copy of the user, the password and the URL's parameters, under the driver's names. */
  public Properties properties() {
    Properties copy = new Properties();
    copy.putAll(properties);
    return copy;
  }

  /** Every part under libpq's keyword. The query overrides the rest, and empty means absent. */
  private static Map<String, String> parameters(String url) {
    Matcher parts = match(FORM, url);
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String keyword : List.of("user", "password", "dbname")) {
      parameters.put(keyword, decode(parts.group(keyword)));
    }
    List<Matcher> servers =
        split(parts.group("servers")).stream().map(PostgresUrl::server).toList();
    parameters.put(
        "host",
        servers.stream()
            .map(server -> decode(server.group("address")) + decode(server.group("name")))
            .collect(joining(",")));
    parameters.put(
        "port", servers.stream().map(server -> decode(server.group("port"))).collect(joining(",")));
    for (String parameter : Objects.requireNonNullElse(parts.group("query"), "").split("&", -1)) {
      String[] pair = parameter.split("=", 2);
      // The tail of a password with a bare ? in it lands here, and must not be quoted as a name.
      if (pair.length == 2 && pair[0].matches("\\w+")) {
        parameters.put(pair[0], decode(pair[1]));
      } else if (!parameter.isEmpty()) {
        throw malformed();
      }
    }
    parameters.values().removeIf(String::isEmpty);
    return parameters;
  }

  private static List<String> servers(@Nullable String hostList, @Nullable String portList) {
    List<String> hosts = split(hostList);
    List<String> ports = split(portList);
    if (ports.size() != 1 && ports.size() != hosts.size()) {
      throw new IllegalArgumentException("give one port, or one for each host");
    }
    List<String> servers = new ArrayList<>();
    for (String host : hosts) {
      if (host.isEmpty() || host.startsWith("/") || host.startsWith("@")) {
        throw new IllegalArgumentException("a Unix socket is not supported; name a host");
      }
      String port = ports.get(ports.size() == 1 ? 0 : servers.size());
      if (!host.matches("[\\w.-]+|[0-9a-fA-F:.]+") || !port.matches("\\d{0,5}")) {
        throw malformed();
      }
      int number = port.isEmpty() ? 5432 : Integer.parseInt(port);
      if (number < 1 || number > 65_535) {
        throw new IllegalArgumentException("a port must be from 1 to 65535");
      }
      servers.add((host.contains(":") ? "[" + host + "]" : host) + ":" + number);
    }
    return List.copyOf(servers);
  }

  private static List<String> split(@Nullable String list) {
    return List.of(Objects.requireNonNullElse(list, "").split(",", -1));
  }

  private static Matcher server(String text) {
    return match(SERVER, text);
  }

  private static Matcher match(Pattern form, String text) {
    Matcher parts = form.matcher(text);
    if (!parts.matches()) {
      throw malformed();
    }
    return parts;
  }

  private static String decode(@Nullable String part) {
    try {
      return part == null ? "" : URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException quotesThePassword) {
      throw malformed();
    }
  }

  private static IllegalArgumentException malformed() {
    return new IllegalArgumentException(
        "it must look like postgresql://user:password@host:5432/database, with any of @ / ? % in a"
            + " part percent-encoded; source.password takes a password as it is");
  }
}
