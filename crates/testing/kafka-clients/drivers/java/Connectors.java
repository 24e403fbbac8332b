import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.sink.SinkConnector;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/** The least that gives Kafka Connect something to run: a source with an offset, and a sink. */
public class Connectors {
    /** Sends the numbers below its `limit` to the topic `numbers`, from where it left off. */
    public static class Counter extends SourceConnector {
        private Map<String, String> settings;

        public void start(Map<String, String> settings) { this.settings = settings; }
        public List<Map<String, String>> taskConfigs(int most) { return List.of(settings); }
        public Class<? extends Task> taskClass() { return CounterTask.class; }
        public ConfigDef config() { return new ConfigDef(); }
        public String version() { return "1"; }
        public void stop() {}
    }

    public static class CounterTask extends SourceTask {
        private static final Map<String, String> PARTITION = Map.of("counter", "only");
        private long next, limit;

        public void start(Map<String, String> settings) {
            var offset = context.offsetStorageReader().offset(PARTITION);
            next = offset == null ? 0 : (Long) offset.get("next");
            limit = Long.parseLong(settings.get("limit"));
        }

        public List<SourceRecord> poll() throws InterruptedException {
            Thread.sleep(10);
            if (next >= limit) {
                return null;
            }
            long number = next++;
            var offset = Map.of("next", next);
            return List.of(new SourceRecord(PARTITION, offset, "numbers", Schema.INT64_SCHEMA, number));
        }

        public String version() { return "1"; }
        public void stop() {}
    }

    /** Prints each value on a line of its own. */
    public static class Printer extends SinkConnector {
        public void start(Map<String, String> settings) {}
        public List<Map<String, String>> taskConfigs(int most) { return List.of(Map.of()); }
        public Class<? extends Task> taskClass() { return PrinterTask.class; }
        public ConfigDef config() { return new ConfigDef(); }
        public String version() { return "1"; }
        public void stop() {}
    }

    public static class PrinterTask extends SinkTask {
        public void start(Map<String, String> settings) {}
        public void put(Collection<SinkRecord> records) { records.forEach(it -> System.out.println(it.value())); }
        public String version() { return "1"; }
        public void stop() {}
    }
}
