package dev.tidemark.source;

import java.util.Properties;

/**
 * How a command reaches a database that is not the source, but is of a kind that could be.
 *
 * @param address names it in messages, and has no password
 * @param login the user, the password and the URL's other parameters
 * @param pipelineSchema the schema that the pipeline would have there if it were the source
 */
public record JdbcAccess(String address, String url, Properties login, String pipelineSchema) {
  @Override
  public String toString() {
    return address;
  }
}
