package dev.kore.client;

import dev.kore.proto.v1.Page;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Decodes pages of Kafka record batches. */
final class Pages {
  private static final int HEADER_BYTES = 61;

  private Pages() {}

  /**
   * Adds the page's records. It fails unless the page has exactly its offsets, less any that
   * compaction has removed, and then adds nothing.
   */
  static void decode(Page page, List<StreamRecord> records) {
    int before = records.size();
    ByteBuffer rest = ByteBuffer.wrap(page.getBatches().toByteArray());
    try {
      for (long next = page.getFirstOffset(); next < page.getNextOffset(); ) {
        int size = 12 + rest.getInt(rest.position() + 8);
        require(size >= HEADER_BYTES && size <= rest.remaining(), "a record batch is cut short");
        ByteBuffer batch = rest.slice(rest.position(), size);
        rest.position(rest.position() + size);
        next = decodeBatch(batch, page, next, records);
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException e) {
      records.subList(before, records.size()).clear();
      throw new DamagedPageException(
          page.getPartition(),
          page.getFirstOffset(),
          e instanceof IllegalArgumentException ? e.getMessage() : "the page is cut short");
    }
  }

  private static long decodeBatch(
      ByteBuffer batch, Page page, long next, List<StreamRecord> records) {
    require(batch.get(16) == 2 && batch.getShort(21) == 0, "a record batch has an unknown format");
    var checksum = new CRC32C();
    checksum.update(batch.array(), batch.arrayOffset() + 21, batch.limit() - 21);
    require(
        (int) checksum.getValue() == batch.getInt(17),
        "a record batch does not match its checksum");
    long first = batch.getLong(0);
    long covered = first + batch.getInt(23) + 1;
    boolean isCompacted = batch.getLong(43) < -1 && first <= next;
    Instant committed = Instant.ofEpochMilli(batch.getLong(27));
    batch.position(HEADER_BYTES);
    for (int left = batch.getInt(57); left > 0 && next < page.getNextOffset(); left--) {
      long end = varint(batch) + batch.position();
      batch.get(); // The attributes.
      Instant created = Instant.ofEpochMilli(committed.toEpochMilli() + varint(batch));
      long offset = first + varint(batch);
      byte[] key = bytes(batch);
      byte[] value = bytes(batch);
      long headerCount = varint(batch);
      List<Event.Header> headers = headerCount == 0 ? List.of() : new ArrayList<>();
      for (; headerCount > 0; headerCount--) {
        byte[] name = bytes(batch);
        require(name != null, "a header has no name");
        headers.add(new Event.Header(Bytes.text(name), bytes(batch)));
      }
      if (isCompacted && offset < covered) {
        next = Math.max(next, offset);
      }
      require(batch.position() == end && offset <= next, "a record is malformed or missing");
      if (offset == next && next < page.getNextOffset()) {
        records.add(
            new StreamRecord(
                page.getPartition(), next++, committed, new Event(key, value, headers, created)));
      }
    }
    return isCompacted ? Math.max(next, covered) : next;
  }

  private static long varint(ByteBuffer in) {
    long zigzag = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      byte next = in.get();
      zigzag |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return zigzag >>> 1 ^ -(zigzag & 1);
      }
    }
    throw new IllegalArgumentException("a varint is too long");
  }

  private static byte[] bytes(ByteBuffer in) {
    long size = varint(in);
    if (size == -1) {
      return null;
    }
    require(size >= 0 && size <= in.remaining(), "a record is cut short");
    var bytes = new byte[(int) size];
    in.get(bytes);
    return bytes;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
