package dev.tidemark.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts {@code source.password} into a URL, so that a source has one place to look for it. */
final class Passwords {
  private static final Pattern URL =
      Pattern.compile("(?s)(?<scheme>\\w+://)(?:(?<user>[^:/?]*):?@)?(?<rest>.*)");

  private static final Pattern OWN_PASSWORD =
      Pattern.compile("://[^:/?]*:[^/?]+@|[?&]password=[^&]");

  private Passwords() {}

  /** Leaves a URL that has a password of its own as it is. */
  static String insert(String password, String url) {
    Matcher parts = URL.matcher(url);
    if (password.isEmpty() || OWN_PASSWORD.matcher(url).find() || !parts.matches()) {
      return url;
    }
    return "%s%s:%s@%s"
        .formatted(
            parts.group("scheme"),
            Objects.requireNonNullElse(parts.group("user"), ""),
            URLEncoder.encode(password, UTF_8).replace("+", "%20"),
            parts.group("rest"));
  }
}
