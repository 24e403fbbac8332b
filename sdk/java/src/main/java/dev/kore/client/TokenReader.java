package dev.kore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Reads a token file, and takes only tokens of the first one's user. Each user has its own request
 * IDs, so a batch that was sent again as another would run again.
 */
final class TokenReader implements Function<byte[], String> {
  /** A token, with its user as the group. */
  static final Pattern FORM = Pattern.compile("kore_(\\S+)_[0-9a-f]{64}");

  private final Path file;
  private String first = "";

  TokenReader(Path file) {
    this.file = file;
  }

  @Override
  public String apply(byte[] content) {
    String token = new String(content, UTF_8).strip();
    if (token.isEmpty()) {
      throw new IllegalArgumentException(file + " is empty");
    }
    var parts = FORM.matcher(token);
    String user = parts.matches() ? parts.group(1) : "";
    if (!first.isEmpty() && !user.equals(first)) {
      String why = file + " has no token of " + first + ": restart to change users";
      GroupConfig.LOG.log(System.Logger.Level.WARNING, why);
      throw new IllegalArgumentException(why);
    }
    first = user;
    return token;
  }
}
