package dev.tidemark.acceptance.source;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;

/** An administrator of PostgreSQL. The URL's parameters go to the JDBC driver. */
record Superuser(URI url) {
  /** The hosts with their ports, and the database. */
  String place() {
    return url.getAuthority().substring(url.getAuthority().indexOf('@') + 1) + url.getPath();
  }

  Superuser in(String database) {
    return new Superuser(url.resolve("/" + database));
  }

  Connection connect() throws SQLException {
    String[] login = url.getAuthority().split("@", 2)[0].split(":", 2);
    return DriverManager.getConnection(
        "jdbc:postgresql://" + place() + "?" + Objects.toString(url.getRawQuery(), ""),
        login[0],
        login.length > 1 ? login[1] : null);
  }

  void execute(String... statements) {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The first value of the first row, or null. */
  String query(String sql) {
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return rows.next() ? rows.getString(1) : null;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
