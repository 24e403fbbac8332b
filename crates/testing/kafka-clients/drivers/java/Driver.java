import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's Java client, behind the lines that ../src/lines.rs describes. */
public class Driver {
    private static final BufferedReader INPUT = new BufferedReader(new InputStreamReader(System.in));

    public static void main(String[] args) throws IOException {
        String brokers = args[1], topic = args[2];
        switch (args[0]) {
            case "produce" -> produce(brokers, topic, args[3]);
            case "consume" -> consume(brokers, topic, args[3], args[4]);
            case "transact" -> transact(brokers, topic);
            default -> throw new IllegalArgumentException(args[0]);
        }
    }

    private static void produce(String brokers, String topic, String codec) throws IOException {
        try (var producer = producer(Map.of("bootstrap.servers", brokers, "compression.type", codec))) {
            for (String line; (line = INPUT.readLine()) != null; ) {
                String[] fields = line.split("\t", -1);
                var record = new ProducerRecord<>(
                        topic, null, Long.valueOf(fields[1]), decode(fields[3]), decode(fields[4]));
                for (String header : fields[2].isEmpty() ? new String[0] : fields[2].split(",")) {
                    String[] parts = header.split("=", -1);
                    record.headers().add(parts[0], decode(parts[1]));
                }
                producer.send(record, (placed, error) -> {
                    if (error == null) {
                        say("acked", fields[0], placed.partition(), placed.offset());
                    } else {
                        say("failed", fields[0], error);
                    }
                });
            }
        }
    }

    private static void consume(String brokers, String topic, String group, String isolation) {
        var settings = new HashMap<String, Object>(Map.of(
                "bootstrap.servers", brokers,
                "group.id", group,
                "isolation.level", isolation,
                "auto.offset.reset", "earliest"));
        if (System.getenv("DRIVER_KIP848") != null) {
            settings.put("group.protocol", "consumer");
        }
        var end = CompletableFuture.supplyAsync(() -> INPUT.lines().count());
        var bytes = new ByteArrayDeserializer();
        try (var consumer = new KafkaConsumer<>(withLogin(settings), bytes, bytes)) {
            consumer.subscribe(List.of(topic));
            while (!end.isDone()) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    var headers = new StringJoiner(",");
                    record.headers().forEach(it -> headers.add(it.key() + "=" + encode(it.value())));
                    say("record", record.timestamp(), record.partition(), record.offset(), headers,
                            encode(record.key()), encode(record.value()));
                }
            }
        }
    }

    private static void transact(String brokers, String topic) {
        try (var producer = producer(Map.of("bootstrap.servers", brokers, "transactional.id", topic))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, decode("transaction")));
            producer.commitTransaction();
        }
    }

    private static KafkaProducer<byte[], byte[]> producer(Map<String, Object> settings) {
        var all = withLogin(settings);
        if (System.getenv("DRIVER_RETRIES") != null) {
            all.put("retries", System.getenv("DRIVER_RETRIES"));
        }
        return new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private static Map<String, Object> withLogin(Map<String, Object> settings) {
        var all = new HashMap<>(settings);
        if (System.getenv("DRIVER_CA") != null) {
            all.put("security.protocol", "SASL_SSL");
            all.put("ssl.truststore.type", "PEM");
            all.put("ssl.truststore.location", System.getenv("DRIVER_CA"));
            all.put("sasl.mechanism", "PLAIN");
            all.put("sasl.jaas.config", String.format(
                    "org.apache.kafka.common.security.plain.PlainLoginModule required"
                            + " username=\"%s\" password=\"%s\";",
                    System.getenv("DRIVER_USER"), System.getenv("DRIVER_TOKEN")));
        }
        return all;
    }

    private static void say(Object... fields) {
        var line = new StringJoiner("\t");
        for (Object field : fields) {
            line.add(field.toString());
        }
        System.out.println(line);
    }

    private static String encode(byte[] bytes) {
        return bytes == null ? "NULL" : URLEncoder.encode(new String(bytes, ISO_8859_1), ISO_8859_1);
    }

    private static byte[] decode(String field) {
        return field.equals("NULL") ? null : URLDecoder.decode(field, ISO_8859_1).getBytes(ISO_8859_1);
    }
}
