package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.kore.proto.v1.ScanPage;
import dev.kore.proto.v1.ScannedRow;
import org.junit.jupiter.api.Test;

class ScanTest {
  @Test
  void entrySaysWhetherItsExpiryIsInDoubt() {
    var doubted = ScanPage.newBuilder().setExpiriesInDoubt(true).build();
    var timed = ScannedRow.newBuilder();
    timed.getRowBuilder().setExpiresMs(1);
    var scan = Scan.of("holds");
    assertTrue(scan.entry(doubted, timed.build()).expiryInDoubt());
    assertFalse(scan.entry(doubted, ScannedRow.getDefaultInstance()).expiryInDoubt());
    assertFalse(scan.entry(ScanPage.getDefaultInstance(), timed.build()).expiryInDoubt());
  }
}
