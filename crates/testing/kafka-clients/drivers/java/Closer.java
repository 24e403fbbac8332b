import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A member of KIP-848 reads one record, and says so. It closes, and so commits, when its input ends. */
public class Closer {
    public static void main(String[] args) throws IOException {
        String brokers = args[0], name = args[1];
        Map<String, Object> settings = Map.of(
            "bootstrap.servers", brokers, "group.id", name, "group.protocol", "consumer",
            "auto.offset.reset", "earliest", "allow.auto.create.topics", "false");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(name));
            while (consumer.poll(Duration.ofMillis(200)).isEmpty()) {
                Thread.yield();
            }
            System.out.println("read");
            System.in.readAllBytes();
        }
    }
}
