package dev.tidemark.output;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The members that tell an alteration, in a table's topic and in the schemas topic. */
public final class AlterationJson {
  private static final String DROP = "drop";
  private static final String RENAME = "rename";
  private static final String ADD = "add";

  private AlterationJson() {}

  /** Values are written as the json format has them under {@code next}. */
  public static ObjectNode write(Alteration alteration, Shape next) {
    ObjectNode json = JsonMapper.shared().createObjectNode();
    alteration.drop().forEach(name -> json.withArrayProperty(DROP).add(name));
    alteration.rename().forEach((from, to) -> json.withObjectProperty(RENAME).put(from, to));
    for (Column column : next.columns()) {
      String text = alteration.add().get(column.name());
      if (text != null) {
        json.withObjectProperty(ADD)
            .set(
                column.name(),
                switch (column.kind()) {
                  case INTEGER -> json.numberNode(Long.parseLong(text));
                  case BOOLEAN -> json.booleanNode(text.equals("t"));
                  case TEXT -> json.stringNode(text);
                });
      }
    }
    return json;
  }

  /** Passes over any other members of the object. */
  public static Alteration read(Slice object) {
    try {
      return read(JsonMapper.shared().readTree(object.toArray()));
    } catch (JacksonException e) {
      throw new DamagedDataException("an alter record is not JSON");
    }
  }

  static Alteration read(JsonNode json) {
    List<String> drop = json.path(DROP).valueStream().map(AlterationJson::text).toList();
    return new Alteration(drop, texts(json.path(RENAME)), texts(json.path(ADD)));
  }

  private static Map<String, String> texts(JsonNode object) {
    Map<String, String> texts = new LinkedHashMap<>();
    object.forEachEntry((name, value) -> texts.put(name, text(value)));
    return texts;
  }

  private static String text(JsonNode value) {
    if (!value.isValueNode()) {
      throw new DamagedDataException("an alter record has a member that is no name or value");
    }
    return value.isBoolean() ? ImageBuilder.text(value.asBoolean()).text() : value.asString();
  }
}
