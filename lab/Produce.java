import java.util.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.clients.producer.*;

/** Produce ADDRESS (THREADS:BYTES:BATCH:WAIT)...: acknowledged records a second, for each case. */
public class Produce {
  public static void main(String[] args) throws Exception {
    byte[] noise = new byte[8 << 20];
    new Random().nextBytes(noise);
    for (int i = 1; i < args.length; i++) {
      int[] c = Arrays.stream(args[i].split(":")).mapToInt(Integer::parseInt).toArray();
      LongAdder done = new LongAdder(), failed = new LongAdder();
      long began = System.nanoTime() + (i == 1 ? 2000 : 700) * 1_000_000L, ends = began + 2_000_000_000L;
      List<Thread> threads = new ArrayList<>();
      for (int t = 0; t < c[0]; t++) threads.add(new Thread(() -> {
        String ser = "org.apache.kafka.common.serialization.ByteArraySerializer";
        Map<String, Object> config = Map.of("bootstrap.servers", args[0], "key.serializer", ser, "value.serializer", ser,
            "batch.size", c[2], "linger.ms", c[3] == 1 ? 0 : 5, "buffer.memory", 8L << 20);
        Random random = new Random();
        try (var producer = new KafkaProducer<byte[], byte[]>(config)) {
          while (System.nanoTime() < ends) {
            int at = random.nextInt(noise.length - c[1]);
            var sent = producer.send(new ProducerRecord<>("t", Arrays.copyOfRange(noise, at, at + c[1])), (m, e) -> {
              long now = System.nanoTime();
              if (e != null) failed.increment(); else if (now > began && now < ends) done.increment();
            });
            if (c[3] == 1) sent.get();
          }
        } catch (Exception e) { failed.increment(); }
      }));
      threads.forEach(Thread::start);
      for (Thread t : threads) t.join();
      System.out.print(done.sum() / 2 + (failed.sum() > 0 ? "!" + failed : "") + " ");
    }
  }
}
