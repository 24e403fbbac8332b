import dev.kore.client.Batch;
import dev.kore.client.GroupConfig;
import dev.kore.client.Handler;
import dev.kore.client.Key;
import dev.kore.client.KoreClient;
import dev.kore.client.RetryPolicy;
import dev.kore.client.StreamConfig;
import dev.kore.client.StreamRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;

/**
 * Folds payments into balances exactly once, however its processes and the cluster's nodes are
 * killed or paused. A payment is an event whose key is an account, and whose value is a signed
 * amount. Any other event goes to a dead-letter stream. Run any number of these, as ../README.md
 * says, and then:
 *
 * <pre>
 * kore stream append ledger 1250 --key merchant/3
 * kore table get balances merchant/3
 * </pre>
 */
public final class Ledger {
  public static void main(String[] arguments) throws InterruptedException {
    try (var client = KoreClient.connect()) {
      client.createTable("balances");
      client.createStream("ledger");
      client.createStream("ledger.dead", StreamConfig.DEFAULT.withPartitions(1));
      var member = new GroupConfig("balances", "ledger").sessionTimeout(Duration.ofSeconds(3));
      client.process(member, RetryPolicy.deadLettersTo("ledger.dead"), Ledger::post);
    }
  }

  /**
   * The sums commit together with the payments' offsets, or not at all. If they do not, the
   * payments come again, to this process or another. So there is nothing here to retry or undo.
   */
  static Batch post(List<StreamRecord> payments) {
    var sums = new HashMap<String, Long>();
    for (StreamRecord payment : payments) {
      String account = payment.event().keyText();
      String amount = payment.event().text();
      // With 14 digits, one poll's sum cannot overflow.
      if (account == null
          || account.isEmpty()
          || amount == null
          || !amount.matches("-?[0-9]{1,14}")) {
        throw new Handler.DeadLetterException("it is not a payment");
      }
      sums.merge(account, Long.parseLong(amount), Long::sum);
    }
    var batch = new Batch();
    sums.forEach((account, sum) -> batch.add(Key.of("balances", account), sum));
    return batch;
  }
}
