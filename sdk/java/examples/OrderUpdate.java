import static java.nio.charset.StandardCharsets.UTF_8;

import dev.kore.client.AbortedException;
import dev.kore.client.Batch;
import dev.kore.client.Event;
import dev.kore.client.Key;
import dev.kore.client.KoreClient;
import dev.kore.client.Reason;
import dev.kore.client.Receipt;
import dev.kore.client.Row;
import dev.kore.client.Start;
import dev.kore.client.StreamRecord;
import dev.kore.client.Tail;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;

/**
 * Makes one order update, as a payments gateway does: it claims the idempotency key, moves the
 * order's status on and publishes the event, all in one commit. ../README.md says how to run it.
 */
public final class OrderUpdate {
  private static final Duration CLAIM_TTL = Duration.ofDays(1);

  public static void main(String[] arguments) throws InterruptedException {
    try (var client = KoreClient.connect()) {
      client.createTable("claims");
      client.createTable("orders");
      client.createStream("payments");
      try (Tail payments = client.tail("payments", Start.END)) {
        // The shopper clicks twice, so the gateway gets one idempotency key in two requests.
        String order = "order/" + UUID.randomUUID();
        System.out.println(pay(client, "pay-" + order, order));
        System.out.println(pay(client, "pay-" + order, order));

        for (StreamRecord payment : payments.poll(Duration.ofSeconds(30))) {
          System.out.println("a consumer got: " + payment.event().text());
        }
      }
    }
  }

  /**
   * Even after an exception with an unknown outcome, the shopper may try again: a commit holds the
   * claim.
   */
  static String pay(KoreClient client, String idempotencyKey, String order) {
    Key claim = Key.of("claims", idempotencyKey);
    Key status = Key.of("orders", order);
    while (true) {
      Optional<Row> seen = client.get(status);
      try {
        Receipt receipt =
            client.commit(
                new Batch()
                    .expectAbsent(claim)
                    .expectUnchanged(status, seen)
                    .put(claim, "paid", CLAIM_TTL)
                    .put(status, "paid")
                    .append("payments", Event.of("merchant/3", order + " is paid")));
        return "paid: " + receipt.events().get(0);
      } catch (AbortedException e) {
        if (e.reason() != Reason.CONDITION_FAILED) {
          throw e;
        }
        if (e.key().equals(Optional.of(claim))) {
          return "a repeat of a request that was "
              + new String(e.foundValue().orElseThrow(), UTF_8);
        }
        // The order changed after it was read. Nothing was applied, so read it again.
      }
    }
  }
}
