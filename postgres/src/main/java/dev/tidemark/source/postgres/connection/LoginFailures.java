package dev.tidemark.source.postgres.connection;

import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.file.NoSuchFileException;
import java.security.GeneralSecurityException;
import java.sql.SQLException;
import java.util.Objects;
import javax.net.ssl.SSLException;

/**
 * Says why a connection could not be opened, where the driver says only that the attempt failed.
 */
public final class LoginFailures {
  private LoginFailures() {}

  static String cause(SQLException failure) {
    Throwable root = root(failure);
    return switch (root) {
      case SQLException _ -> Database.firstLine(failure);
      case UnknownHostException _ -> "the host's name does not resolve";
      case ConnectException _ -> "the connection was refused";
      case SocketTimeoutException _ -> "the server did not answer in time";
      case NoSuchFileException _ -> "there is no file " + root.getMessage();
      default -> Database.firstLine(failure) + " (" + Database.firstLine(root) + ")";
    };
  }

  /** What to change, for any failure of a connection. */
  public static String remedy(Throwable failure) {
    return switch (root(failure)) {
      case UnknownHostException _ -> "check the host in source.url";
      case ConnectException _ ->
          "check the port in source.url, that the server runs, and its listen_addresses";
      case SocketTimeoutException _ -> "check the host and port in source.url, and any firewall";
      case SSLException _, GeneralSecurityException _ ->
          "check sslmode, sslrootcert, sslcert and sslkey in source.url";
      case SQLException refusal ->
          switch (Objects.requireNonNullElse(refusal.getSQLState(), "")) {
            case "28P01", "08004" -> "check the user in source.url, and source.password";
            case "28000" ->
                "check that the role exists, may log in, and is admitted by pg_hba.conf";
            case "3D000" -> "check the database's name in source.url";
            default -> "check source.url";
          };
      default -> "check source.url";
    };
  }

  private static Throwable root(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? failure : root(cause);
  }
}
