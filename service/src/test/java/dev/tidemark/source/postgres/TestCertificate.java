package dev.tidemark.source.postgres;

import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Gives a test server a self-signed certificate, made with the JDK's keytool. */
final class TestCertificate {
  private TestCertificate() {}

  /** Replaces pg_hba.conf with these lines, and returns the certificate's file. */
  static Path install(PostgresServer server, String... admissions) throws Exception {
    Path data = server.dataDirectory();
    Path store = data.resolve("store.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-alias", "server", "-keyalg", "RSA"));
    command.addAll(List.of("-dname", "CN=test", "-ext", "san=ip:127.0.0.1", "-ext", "bc=ca:true"));
    command.addAll(List.of("-storepass", "throwaway", "-keystore", store.toString()));
    if (new ProcessBuilder(command).start().waitFor() != 0) {
      throw new IOException("keytool failed");
    }
    char[] password = "throwaway".toCharArray();
    KeyStore keys = KeyStore.getInstance(store.toFile(), password);
    write(server, "server.key", "PRIVATE KEY", keys.getKey("server", password).getEncoded());
    write(server, "server.crt", "CERTIFICATE", keys.getCertificate("server").getEncoded());
    Files.write(data.resolve("pg_hba.conf"), List.of(admissions));
    server.configure(
        "ssl = on", "ssl_ca_file = 'server.crt'", "password_encryption = 'scram-sha-256'");
    server.restart();
    return data.resolve("server.crt");
  }

  /**
   * Has openssl make a key by the command {@code makeKey}, and a certificate for it that the server
   * trusts. Returns the URL's parameters for the two.
   */
  static String forClient(PostgresServer server, String role, String makeKey, Path folder)
      throws Exception {
    Path data = server.dataDirectory();
    openssl(folder, makeKey + " -out client.key");
    openssl(
        folder, "req -new -key client.key -passin pass:sesame -out client.csr -subj /CN=" + role);
    openssl(
        folder,
        "x509 -req -in client.csr -out client.crt -set_serial 1 -CA %s -CAkey %s"
            .formatted(data.resolve("server.crt"), data.resolve("server.key")));
    return "sslcert=" + folder.resolve("client.crt") + "&sslkey=" + folder.resolve("client.key");
  }

  private static void openssl(Path folder, String arguments) throws Exception {
    ProcessBuilder command = new ProcessBuilder(("openssl " + arguments).split(" ", -1));
    if (command.directory(folder.toFile()).start().waitFor() != 0) {
      throw new IOException("openssl " + arguments + " failed");
    }
  }

  private static void write(PostgresServer server, String name, String kind, byte[] content)
      throws IOException {
    String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    Path file = server.dataDirectory().resolve(name);
    Files.writeString(file, "-----BEGIN %s-----\n%s\n-----END %1$s-----\n".formatted(kind, text));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    server.giveToServer(file);
  }
}
