package dev.tidemark.config;

import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Parses the file. Where the parser's own words would not help, an error names the likely cause.
 */
final class Toml {
  private Toml() {}

  static JsonNode parse(String text) {
    try {
      return new TomlMapper().readTree(text.startsWith("\uFEFF") ? text.substring(1) : text);
    } catch (JacksonException e) {
      // The full message quotes the file, which may hold a password.
      TokenStreamLocation at = e.getLocation();
      if (at == null) {
        throw new ConfigException("not valid TOML: " + e.getOriginalMessage());
      }
      String line = text.lines().skip(Math.max(0, at.getLineNr() - 1)).findFirst().orElse("");
      throw new ConfigException(
          "not valid TOML at line %d, column %d: %s"
              .formatted(
                  at.getLineNr(), at.getColumnNr(), cause(text, line, e.getOriginalMessage())));
    }
  }

  private static String cause(String text, String line, String complaint) {
    if (text.contains("\r") && !text.contains("\n")) {
      return "its lines end in CR alone; save it with LF or CRLF";
    }
    if (!complaint.equals("Unknown token")) {
      return complaint;
    }
    if (line.startsWith("```")) {
      return "remove the ``` lines around it";
    }
    if (line.matches(".*[\\p{Pi}\\p{Pf}].*")) {
      return "replace the curly quotes by straight ones";
    }
    if (line.matches(".*[\\p{Z}\\p{Cf}&&[^ ]].*")) {
      return "retype the line, which has a no-break space or an invisible character";
    }
    return "expected key = value, with text in quotes, and true or false in lower case";
  }
}
