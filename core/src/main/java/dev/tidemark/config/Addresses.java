package dev.tidemark.config;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([0-9A-Za-z:.%]+)]|([\\w.-]+)):([0-9]{1,5})");

  private Addresses() {}

  /** The address, unresolved. {@code what} names the key or option in an error. */
  public static InetSocketAddress parse(String what, String text) {
    Matcher match = ADDRESS.matcher(text.strip());
    if (!match.matches() || Integer.parseInt(match.group(3)) > 65_535) {
      throw new ConfigException(what + " must be host:port, as in 127.0.0.1:9092");
    }
    String host = match.group(1) != null ? match.group(1) : match.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(match.group(3)));
  }

  /** Addresses with commas between them. */
  public static List<InetSocketAddress> parseAll(String what, String text) {
    return Arrays.stream(text.split(",", -1)).map(each -> parse(what, each)).toList();
  }

  public static String format(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  public static String format(InetSocketAddress address) {
    return format(address.getHostString(), address.getPort());
  }
}
