package dev.tidemark.compatibility;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The manual's own examples, so that tests run the very text that users copy. */
final class Manual {
  private Manual() {}

  /** A page's fenced block, counted among those in its language. */
  static String block(String page, String language, int index) throws IOException {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(Files.readString(Path.of("../docs", page)))
        .results()
        .toList()
        .get(index)
        .group(1);
  }
}
