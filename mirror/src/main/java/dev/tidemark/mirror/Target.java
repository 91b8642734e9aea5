package dev.tidemark.mirror;

import java.util.Properties;

/**
 * The database that holds a mirror.
 *
 * @param address names it in messages, and has no password
 * @param login the user, the password and any other properties for the JDBC driver
 */
public record Target(String address, String jdbcUrl, Properties login) {
  @Override
  public String toString() {
    return address;
  }
}
