package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.config.Sources;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceException;
import dev.tidemark.testing.PostgresServer;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A URL means what it means to psql, or is refused with the name of the part. */
class UrlIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String PASSWORD = "p%41?s@s/+ w:ö&rd";

  private static Path certificate;

  @BeforeAll
  static void secure() throws Exception {
    SERVER.execute(
        "CREATE ROLE scram LOGIN PASSWORD '" + PASSWORD + "'",
        "CREATE ROLE certified LOGIN",
        "CREATE DATABASE \"a b/c+d\"");
    certificate =
        TestCertificate.install(
            SERVER,
            "hostssl all certified 127.0.0.1/32 cert",
            "host all scram 127.0.0.1/32 scram-sha-256",
            "host all all 127.0.0.1/32 trust");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scram@127.0.0.1:PORT/postgres",
        "scram@127.0.0.1:PORT/postgres?channel_binding=require&require_auth=scram-sha-256",
        "127.0.0.1:PORT/a%20b%2Fc+d?user=scram&connect_timeout=3&target_session_attrs=read-write",
        "/?host=127.0.0.1&port=PORT&dbname=postgres&user=scram",
        "postgres@127.0.0.1:PORT?sslmode=require&sslrootcert=ROOT&",
        "postgres@127.0.0.1:PORT?channelBinding=disable",
      })
  void connects(String url) {
    try (Session session = connect(url)) {
      assertThat(session.identity()).startsWith("postgresql:");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgres@127.0.0.1:PORT?channel_binding=require",
        "scram@127.0.0.1:PORT/postgres?channel_binding=require&sslmode=disable",
        "postgres@127.0.0.1:PORT?channel_binding=requier",
        "postgres@127.0.0.1:PORT?require_auth=scram-sha-256",
        "postgres@127.0.0.1:PORT?sslrootcert=system",
        "postgres@127.0.0.1:PORT/postgres?dbname=absent",
        "scram:wrong@127.0.0.1:PORT/postgres",
      })
  void staysOutWherePsqlWould(String url) {
    assertThatThrownBy(() -> connect(url)).isInstanceOf(SourceException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "scram:wrong@127.0.0.1:PORT/postgres, password authentication failed, source.password",
    "postgres@127.0.0.1:PORT/absent, does not exist, database's name",
    "absent@127.0.0.1:PORT/postgres, does not exist, role exists",
    "postgres@127.0.0.1:PORT?sslrootcert=system, SSL, sslrootcert",
  })
  void checkNamesEachMistakeInTheUrlWithItsOwnRemedy(String url, String cause, String remedy) {
    assertThat(Sources.open(config(url)).admin().check())
        .singleElement()
        .satisfies(problem -> {
          assertThat(problem.cause()).contains(cause);
          assertThat(problem.remedy()).contains(remedy);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "genpkey -algorithm RSA",
        "genrsa -traditional",
        "genrsa -traditional -aes128 -passout pass:sesame",
        "genpkey -algorithm RSA -aes256 -pass pass:sesame",
        "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256",
        "ecparam -name prime256v1 -genkey",
        "genpkey -algorithm ED25519",
      })
  void aClientLogsInWithEachKindOfKeyThatPsqlTakes(String makeKey, @TempDir Path folder)
      throws Exception {
    String url =
        "certified@127.0.0.1:PORT/postgres?sslmode=verify-full&sslrootcert=ROOT&sslpassword=sesame&"
            + TestCertificate.forClient(SERVER, "certified", makeKey, folder);

    try (Session session = connect(url)) {
      assertThat(session.identity()).startsWith("postgresql:");
    }
  }

  @Test
  void aWrongPasswordForTheClientsKeyIsNamed(@TempDir Path folder) throws Exception {
    String makeKey = "genpkey -algorithm RSA -aes256 -pass pass:sesame";
    String url =
        "certified@127.0.0.1:PORT/postgres?sslmode=require&sslpassword=hunter2&"
            + TestCertificate.forClient(SERVER, "certified", makeKey, folder);

    assertThatThrownBy(() -> connect(url))
        .hasMessageContaining("check sslpassword")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void aClientWithAKeyStillChecksTheServersCertificate(@TempDir Path folder) throws Exception {
    String key = TestCertificate.forClient(SERVER, "certified", "genrsa -traditional", folder);
    try (PostgresServer impostor = PostgresServer.start()) {
      TestCertificate.install(impostor, "host all all 127.0.0.1/32 trust");
      String url = "postgres@127.0.0.1:" + impostor.port() + "?sslmode=require&" + key;

      assertThatThrownBy(() -> connect(url + "&sslrootcert=ROOT")).hasMessageContaining("PKIX");
    }
  }

  @Test
  void requireChecksTheServerAgainstAGivenRootCertificate() throws Exception {
    try (PostgresServer impostor = PostgresServer.start()) {
      TestCertificate.install(impostor, "host all all 127.0.0.1/32 trust");
      String url = "postgres@127.0.0.1:" + impostor.port() + "?sslmode=require";

      connect(url).close();
      assertThatThrownBy(() -> connect(url + "&sslrootcert=ROOT")).hasMessageContaining("SSL");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:PORT?sslcrl=hunter2, sslcrl",
    "127.0.0.1:PORT?sslmod=hunter2, sslmod",
    "127.0.0.1:PORT?gssencmode=require, gssencmode",
    "127.0.0.1:PORT?application_name=hunter2, application_name",
    "127.0.0.1:PORT?preferQueryMode=simple, preferQueryMode",
    "127.0.0.1:PORT?target_session_attrs=standby, target_session_attrs",
    "127.0.0.1:PORT?sslrootcert=hunter2, sslrootcert",
    "127.0.0.1:PORT?ssl=true, sslmode",
    "127.0.0.1:99999, port",
    "%2Fabsent/orders, Unix socket",
    "me:1?hunter2@127.0.0.1:PORT, percent-encoded",
  })
  void refusesByNameWhatItCannotHonour(String url, String part) {
    assertThatThrownBy(() -> connect(url))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(part)
        .hasMessageNotContaining("hunter2");
  }

  private static Session connect(String url) {
    return Sources.open(config(url)).connect("test");
  }

  private static Config config(String url) {
    String whole = url.replace("PORT", "" + SERVER.port()).replace("ROOT", certificate.toString());
    return Config.parse(
        """
        name = "urls"
        kafka.bootstrap = "127.0.0.1:1"
        source.url = "postgresql://%s"
        source.password = "%s"
        """
            .formatted(whole, PASSWORD));
  }
}
