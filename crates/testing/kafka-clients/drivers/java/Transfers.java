import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A transactional producer, behind the lines that ../src/transactions.rs describes. */
public class Transfers {
    public static void main(String[] args) throws IOException {
        String brokers = args[0], topic = args[1];
        Map<String, Object> settings = Map.of("bootstrap.servers", brokers, "transactional.id", topic);
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            for (String line; (line = input.readLine()) != null; System.out.println("done")) {
                switch (line) {
                    case "commit" -> producer.commitTransaction();
                    case "abort" -> producer.abortTransaction();
                    default -> {
                        producer.beginTransaction();
                        for (int partition = 0; partition < 3; partition++) {
                            producer.send(new ProducerRecord<>(topic, partition, null, line));
                        }
                        producer.flush();
                    }
                }
            }
        }
    }
}
