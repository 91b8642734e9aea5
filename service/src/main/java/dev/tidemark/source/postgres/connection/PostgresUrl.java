package dev.tidemark.source.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A URL of the form {@code postgresql://user:password@host:port/database?sslmode=require}. */
public final class PostgresUrl {
  private static final Pattern FORM =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:/?]*)(?::(?<password>[^/?]*))?@)?"
              + "(?<host>\\[[0-9a-fA-F:.]+]|[\\w.-]+)(?::(?<port>\\d{1,5}))?"
              + "(?:/(?<database>[^?@]*))?(?:\\?(?<query>.*))?");

  private final String address;
  private final Properties properties = new Properties();

  /** Throws {@link IllegalArgumentException}, without quoting the URL, if it has another form. */
  public PostgresUrl(String url) {
    Matcher parts = FORM.matcher(url);
    if (!parts.matches()) {
      throw malformed();
    }
    String user = Objects.requireNonNullElse(parts.group("user"), System.getProperty("user.name"));
    String database = Objects.requireNonNullElse(parts.group("database"), "");
    String port = Objects.requireNonNullElse(parts.group("port"), "5432");
    address = parts.group("host") + ":" + port + "/" + (database.isEmpty() ? user : database);
    properties.setProperty("user", decode(user));
    if (parts.group("password") != null) {
      properties.setProperty("password", decode(parts.group("password")));
    }
    if (parts.group("query") != null) {
      for (String parameter : parts.group("query").split("&", -1)) {
        String[] pair = parameter.split("=", 2);
        properties.setProperty(decode(pair[0]), pair.length == 2 ? decode(pair[1]) : "");
      }
    }
  }

  /** Host, port and database. */
  public String address() {
    return address;
  }

  public String user() {
    return properties.getProperty("user", "");
  }

  /** Holds no credentials; they are in {@link #properties}. */
  public String jdbcUrl() {
    return "jdbc:postgresql://" + address.replace("+", "%2B");
  }

  /** A fresh copy of the user, the password and the URL's parameters. */
  public Properties properties() {
    Properties copy = new Properties();
    copy.putAll(properties);
    return copy;
  }

  private static String decode(String part) {
    try {
      return URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException quotesThePassword) {
      throw malformed();
    }
  }

  private static IllegalArgumentException malformed() {
    return new IllegalArgumentException(
        "source.url must look like postgresql://user:password@host:5432/database,"
            + " with any of @ / ? % in a part percent-encoded");
  }
}
