package dev.kore.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A file of credentials that is read again at each use, so that it can change under a running
 * client. It gives what the file held when it was last sound, because a file that is being
 * rewritten may be missing or empty.
 */
final class FollowedFile<T> implements Supplier<T> {
  private final Path path;
  private final Function<byte[], T> parse;
  private byte[] last;
  private T value;

  /** It throws unless the file is sound now. {@code parse} throws IllegalArgumentException. */
  FollowedFile(Path path, Function<byte[], T> parse) {
    if (TokenReader.FORM.matcher(path.toString().strip()).matches()) {
      throw new IllegalArgumentException("a token was given in place of its file");
    }
    this.path = path;
    this.parse = parse;
    try {
      load();
    } catch (IOException e) {
      throw new UncheckedIOException("read " + path, e);
    }
  }

  @Override
  public synchronized T get() {
    try {
      // A pipe would be empty the second time, or block.
      if (Files.isRegularFile(path)) {
        load();
      }
    } catch (IOException | IllegalArgumentException ignored) {
      // The last sound value stays.
    }
    return value;
  }

  private void load() throws IOException {
    byte[] content = Files.readAllBytes(path);
    if (!Arrays.equals(content, last)) {
      value = parse.apply(content);
      last = content;
    }
  }
}
