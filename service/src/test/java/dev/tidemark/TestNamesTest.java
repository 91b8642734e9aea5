package dev.tidemark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A failure report shows a test's name without its neighbours, so each must make sense alone. */
class TestNamesTest {
  private static final Pattern CONTINUES_ANOTHER =
      Pattern.compile(
          "(?m)^  void ((?:so|nor|also|and|or|but|even|unless|yet|its?|they|their|those)[A-Z]\\w*)\\(");

  @Test
  void noTestsNameBeginsWithAConjunctionOrAPronoun() throws IOException {
    List<String> found = new ArrayList<>();
    int files = 0;
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      for (Path tests :
          modules.map(one -> one.resolve("src/test/java")).filter(Files::exists).toList()) {
        try (Stream<Path> all = Files.walk(tests)) {
          for (Path file :
              all.filter(one -> one.toString().matches(".*(Test|IT)\\.java")).toList()) {
            files++;
            CONTINUES_ANOTHER
                .matcher(Files.readString(file))
                .results()
                .forEach(name -> found.add(file.getFileName() + ": " + name.group(1)));
          }
        }
      }
    }

    assertThat(files).isGreaterThan(100);
    assertThat(found).isEmpty();
  }
}
