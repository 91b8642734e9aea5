package dev.tidemark.source.postgres.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Properties;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.bc.BcPEMDecryptorProvider;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcePKCSPBEInputDecryptorProviderBuilder;
import org.postgresql.ssl.NonValidatingFactory;
import org.postgresql.ssl.WrappedFactory;

/**
 * TLS sockets that log in with a client's key in PEM, of any kind that libpq takes. The driver's
 * own take only an RSA key in PKCS#8 with no password. The driver makes this by its name, and
 * checks the server's host name itself.
 */
public final class ClientKeySockets extends WrappedFactory {
  private static final char[] IN_MEMORY_ONLY = "tidemark".toCharArray();

  public ClientKeySockets(Properties properties) throws GeneralSecurityException, IOException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(clientKey(properties), trustedRoots(properties), null);
    factory = context.getSocketFactory();
  }

  /**
   * Whether libpq would use a key in PEM. The driver's own formats, DER and PKCS#12, stay its own.
   */
  static boolean serve(Properties properties) {
    try {
      return Files.exists(file(properties, "sslcert", "postgresql.crt"))
          && Files.readString(keyFile(properties), ISO_8859_1).contains("PRIVATE KEY-----");
    } catch (IOException noSuchKey) {
      return false;
    }
  }

  /** The file that a parameter names, or else libpq's default. */
  static Path file(Properties properties, String parameter, String defaultName) {
    String named = properties.getProperty(parameter);
    return named != null
        ? Path.of(named)
        : Path.of(System.getProperty("user.home"), ".postgresql", defaultName);
  }

  private static Path keyFile(Properties properties) {
    return file(properties, "sslkey", "postgresql.key");
  }

  private static KeyManager[] clientKey(Properties properties)
      throws GeneralSecurityException, IOException {
    PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(readKey(properties));
    KeyStore store = emptyStore();
    store.setKeyEntry(
        "client", key, IN_MEMORY_ONLY, certificates(file(properties, "sslcert", "postgresql.crt")));
    KeyManagerFactory managers =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    managers.init(store, IN_MEMORY_ONLY);
    return managers.getKeyManagers();
  }

  /** The file may also hold a curve's parameters, or certificates. */
  private static PrivateKeyInfo readKey(Properties properties) throws IOException {
    char[] password = properties.getProperty("sslpassword", "").toCharArray();
    Path file = keyFile(properties);
    try (PEMParser pem = new PEMParser(Files.newBufferedReader(file, ISO_8859_1))) {
      while (true) {
        switch (pem.readObject()) {
          case null -> throw new IOException("it holds no key");
          case PrivateKeyInfo key -> {
            return key;
          }
          case PEMKeyPair pair -> {
            return pair.getPrivateKeyInfo();
          }
          case PEMEncryptedKeyPair pair -> {
            return pair.decryptKeyPair(new BcPEMDecryptorProvider(password)).getPrivateKeyInfo();
          }
          case PKCS8EncryptedPrivateKeyInfo key -> {
            return key.decryptPrivateKeyInfo(
                new JcePKCSPBEInputDecryptorProviderBuilder()
                    .setProvider(new BouncyCastleProvider())
                    .build(password));
          }
          default -> {}
        }
      }
    } catch (IOException | PKCSException e) {
      throw new IOException(
          "the key in " + file + " cannot be read; if it is encrypted, check sslpassword");
    }
  }

  private static TrustManager[] trustedRoots(Properties properties)
      throws GeneralSecurityException, IOException {
    if (!properties.getProperty("sslmode", "prefer").startsWith("verify-")) {
      return new TrustManager[] {new NonValidatingFactory.NonValidatingTM()};
    }
    KeyStore store = emptyStore();
    for (Certificate root : certificates(file(properties, "sslrootcert", "root.crt"))) {
      store.setCertificateEntry("root" + store.size(), root);
    }
    TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
    managers.init(store);
    return managers.getTrustManagers();
  }

  private static Certificate[] certificates(Path file)
      throws GeneralSecurityException, IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(in)
          .toArray(new Certificate[0]);
    }
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
