import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.StateRestoreListener;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * A stateful Kafka Streams application that runs exactly once. It reads payments, each with its
 * merchant as the value, and for each publishes how many that merchant has had. A payment that is
 * processed twice, or a state that is restored wrongly, changes every later count.
 *
 * <p>Each line of input closes it and starts it again. It runs until its input ends.
 */
public class Totals implements AutoCloseable, StateRestoreListener {
    private final KafkaStreams streams;
    private final AtomicLong restored = new AtomicLong();

    public static void main(String[] args) throws Exception {
        var input = new BufferedReader(new InputStreamReader(System.in));
        var totals = new Totals(args[0], args[1]);
        while (input.readLine() != null) {
            totals.close();
            totals = new Totals(args[0], args[1]);
            System.out.println("restored " + totals.awaitRestored());
        }
        totals.close();
    }

    Totals(String brokers, String state) {
        var settings = new Properties();
        settings.putAll(Map.of(
                "bootstrap.servers", brokers,
                "state.dir", state,
                "application.id", "totals",
                "processing.guarantee", "exactly_once_v2",
                // A successor waits this long for the member that was killed.
                "session.timeout.ms", 3000,
                "heartbeat.interval.ms", 500,
                "default.key.serde", Serdes.StringSerde.class,
                "default.value.serde", Serdes.StringSerde.class));

        var builder = new StreamsBuilder();
        var store = Materialized.<String, Long, KeyValueStore<Bytes, byte[]>>as("counts");
        builder.<String, String>stream("payments")
                .map((payment, merchant) -> KeyValue.pair(merchant, payment))
                .groupByKey()
                .count(store.withValueSerde(Serdes.Long()).withCachingDisabled())
                .toStream()
                .mapValues(count -> count.toString())
                .to("totals");
        streams = new KafkaStreams(builder.build(), settings);
        streams.setGlobalStateRestoreListener(this);
        streams.start();
    }

    /** Waits until it runs, and returns how many records of its changelog it had to read. */
    long awaitRestored() throws InterruptedException {
        while (streams.state() != KafkaStreams.State.RUNNING) {
            Thread.sleep(20);
        }
        return restored.get();
    }

    @Override
    public void close() {
        streams.close(CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP));
    }

    @Override
    public void onRestoreStart(TopicPartition partition, String store, long from, long to) {}

    @Override
    public void onBatchRestored(TopicPartition partition, String store, long offset, long count) {
        restored.addAndGet(count);
    }

    @Override
    public void onRestoreEnd(TopicPartition partition, String store, long count) {}
}
