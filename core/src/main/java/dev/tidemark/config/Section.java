package dev.tidemark.config;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** One table of the TOML file. Its errors name the key, and never the value. */
final class Section {
  static final Section EMPTY = new Section("", MissingNode.getInstance(), Map.of());

  private static final Pattern REFERENCE = Pattern.compile("\\$(\\$?)\\{([^}]*)(}?)");
  private static final Pattern VARIABLE = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

  private final String prefix;
  private final JsonNode node;
  private final Map<String, String> environment;

  Section(String prefix, JsonNode node, Map<String, String> environment) {
    this.prefix = prefix;
    this.node = node;
    this.environment = environment;
  }

  /** Refuses every other key. */
  Section allowing(String... known) {
    List<String> allowed = List.of(known);
    for (String key : keys()) {
      if (!allowed.contains(key)) {
        String hint = Spelling.suggestion(key, allowed);
        throw new ConfigException(
            "unknown key "
                + path(key)
                + (hint.isEmpty() ? "; the keys here are " + String.join(", ", allowed) : hint));
      }
    }
    return this;
  }

  List<String> keys() {
    return List.copyOf(node.propertyNames());
  }

  Section section(String key) {
    JsonNode child = node.path(key);
    if (!child.isMissingNode() && !child.isObject()) {
      throw invalid(key, "must be a section, as in [" + path(key) + "]");
    }
    return new Section(path(key) + ".", child, environment);
  }

  String required(String key) {
    return text(key)
        .filter(value -> !value.isBlank())
        .orElseThrow(() -> invalid(key, "is required"));
  }

  Optional<String> text(String key) {
    if (node.has(key) && !node.path(key).isString()) {
      throw invalid(key, "must be a string in quotes");
    }
    return scalar(key);
  }

  List<String> texts(String key, List<String> fallback) {
    if (!node.has(key)) {
      return fallback;
    }
    JsonNode list = node.path(key);
    if (!list.isArray() || !list.valueStream().allMatch(JsonNode::isString)) {
      throw invalid(key, "must be a list of strings, as in [\"a\", \"b\"]");
    }
    return list.valueStream().map(item -> expand(key, item.asString())).toList();
  }

  /** The first choice is the default. */
  String choice(String key, String... choices) {
    String value = text(key).orElse(choices[0]);
    if (!List.of(choices).contains(value)) {
      throw invalid(
          key,
          "must be one of "
              + String.join(", ", choices)
              + Spelling.suggestion(value, List.of(choices)));
    }
    return value;
  }

  boolean flag(String key, boolean fallback) {
    return switch (scalar(key).orElse(String.valueOf(fallback))) {
      case "true" -> true;
      case "false" -> false;
      default -> throw invalid(key, "must be true or false");
    };
  }

  int integer(String key, int fallback, int least, int most) {
    String value = scalar(key).orElse(String.valueOf(fallback));
    if (!value.matches("[0-9]{1,9}")
        || Integer.parseInt(value) < least
        || Integer.parseInt(value) > most) {
      throw invalid(key, "must be a whole number from " + least + " to " + most);
    }
    return Integer.parseInt(value);
  }

  /** Reads a number of mebibytes, which may have a fraction, as bytes. */
  long mebibytes(String key, String fallback, String least, String most) {
    String value = scalar(key).orElse(fallback);
    if (!value.matches("[0-9]+(\\.[0-9]+)?")
        || Double.parseDouble(value) < Double.parseDouble(least)
        || Double.parseDouble(value) > Double.parseDouble(most)) {
      throw invalid(key, "must be a number from " + least + " to " + most);
    }
    return (long) Math.ceil(Double.parseDouble(value) * (1 << 20));
  }

  /** Every value under its dotted name, as TOML nests a key with dots unless it is quoted. */
  Map<String, String> flattened() {
    Map<String, String> values = new TreeMap<>();
    for (String key : keys()) {
      if (node.path(key).isObject()) {
        section(key).flattened().forEach((inner, value) -> values.put(key + "." + inner, value));
      } else if (node.path(key).isArray()) {
        values.put(key, String.join(",", texts(key, List.of())));
      } else {
        values.put(key, scalar(key).orElseThrow());
      }
    }
    return Collections.unmodifiableMap(values);
  }

  ConfigException invalid(String key, String problem) {
    return new ConfigException(path(key) + " " + problem);
  }

  /** A number or a flag may be given as a string too, so that it can come from the environment. */
  private Optional<String> scalar(String key) {
    if (node.path(key).isContainer()) {
      throw invalid(key, "must be a single value");
    }
    return node.optional(key).map(value -> expand(key, value.asString()));
  }

  private String expand(String key, String value) {
    return REFERENCE
        .matcher(value)
        .replaceAll(match -> {
          if (!match.group(1).isEmpty()) {
            return Matcher.quoteReplacement(match.group().substring(1));
          }
          String variable = match.group(2);
          if (match.group(3).isEmpty() || !VARIABLE.matcher(variable).matches()) {
            throw invalid(key, "has a ${ that is not ${NAME}; write $${ for the plain text");
          }
          String found = environment.get(variable);
          if (found == null) {
            throw invalid(key, "needs the environment variable " + variable + " to be set");
          }
          return Matcher.quoteReplacement(found);
        });
  }

  private String path(String key) {
    return prefix + (key.matches("[\\w-]+") ? key : '"' + key + '"');
  }
}
