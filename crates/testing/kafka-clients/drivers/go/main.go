// The franz-go client, behind the lines that ../src/lines.rs describes.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
)

var (
	codecs = map[string]kgo.CompressionCodec{
		"none":   kgo.NoCompression(),
		"gzip":   kgo.GzipCompression(),
		"snappy": kgo.SnappyCompression(),
		"lz4":    kgo.Lz4Compression(),
		"zstd":   kgo.ZstdCompression(),
	}
	isolations = map[string]kgo.IsolationLevel{
		"read_uncommitted": kgo.ReadUncommitted(),
		"read_committed":   kgo.ReadCommitted(),
	}
	forever    = context.Background()
	usesKip848 = os.Getenv("DRIVER_KIP848") != ""
)

func main() {
	role, brokers, topic, rest := os.Args[1], os.Args[2], os.Args[3], os.Args[4:]
	switch role {
	case "produce":
		produce(brokers, topic, rest[0])
	case "consume":
		consume(brokers, topic, rest[0], rest[1])
	case "save":
		save(brokers, topic, rest[0])
	case "transact":
		transact(brokers, topic)
	case "transfers":
		transfers(brokers, topic)
	case "epochs":
		epochs(brokers, topic)
	case "relay":
		relay(brokers, topic, rest[0], rest[1])
	case "pause":
		pause(brokers, topic)
	case "abandon":
		abandon(brokers, topic)
	default:
		log.Fatal("no such role: ", role)
	}
}

func produce(brokers, topic, codec string) {
	client := connect(brokers, kgo.ProducerBatchCompression(codecs[codec]))
	for fields := range lines() {
		record := &kgo.Record{
			Topic:     topic,
			Timestamp: time.UnixMilli(must(strconv.ParseInt(fields[1], 10, 64))),
			Key:       decode(fields[3]),
			Value:     decode(fields[4]),
		}
		for header := range strings.SplitSeq(fields[2], ",") {
			if name, value, ok := strings.Cut(header, "="); ok {
				record.Headers = append(record.Headers, kgo.RecordHeader{Key: name, Value: decode(value)})
			}
		}
		client.Produce(forever, record, func(placed *kgo.Record, err error) {
			if err == nil {
				say("acked", fields[0], placed.Partition, placed.Offset)
			} else {
				say("failed", fields[0], err)
			}
		})
	}
	check(client.Flush(forever))
}

func consume(brokers, topic, group, isolation string) {
	client := connect(brokers,
		kgo.ConsumeTopics(topic), kgo.ConsumerGroup(group), kgo.FetchIsolationLevel(isolations[isolation]))
	defer client.Close()
	reading, end := context.WithCancel(forever)
	go func() {
		for range lines() {
		}
		end()
	}()
	for reading.Err() == nil {
		fetches := client.PollFetches(reading)
		if reading.Err() == nil {
			check(fetches.Err())
		}
		fetches.EachRecord(sayRecord)
	}
}

func transact(brokers, topic string) {
	client := connect(brokers, kgo.TransactionalID(topic))
	check(client.BeginTransaction())
	check(client.ProduceSync(forever, &kgo.Record{Topic: topic, Value: []byte("transaction")}).FirstErr())
	check(client.EndTransaction(forever, kgo.TryCommit))
}

func connect(brokers string, options ...kgo.Opt) *kgo.Client {
	if usesKip848 && slices.Contains([]string{"consume", "save"}, os.Args[1]) {
		options = append(options, kgo.ServerSideBalancer())
	}
	return must(kgo.NewClient(append(options, connection(brokers)...)...))
}

func connection(brokers string) []kgo.Opt {
	now := func() string { return time.Now().Format(time.TimeOnly + ".000 ") }
	logger := kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, now))
	options := []kgo.Opt{logger, kgo.SeedBrokers(strings.Split(brokers, ",")...)}
	if ca := os.Getenv("DRIVER_CA"); ca != "" {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must(os.ReadFile(ca)))
		login := plain.Auth{User: os.Getenv("DRIVER_USER"), Pass: os.Getenv("DRIVER_TOKEN")}
		options = append(options, kgo.DialTLSConfig(&tls.Config{RootCAs: roots}), kgo.SASL(login.AsMechanism()))
	}
	return options
}

// lines gives the fields of each line of input.
func lines() <-chan []string {
	lines := make(chan []string)
	go func() {
		defer close(lines)
		input := bufio.NewScanner(os.Stdin)
		input.Buffer(nil, 16<<20)
		for input.Scan() {
			lines <- strings.Split(input.Text(), "\t")
		}
		check(input.Err())
	}()
	return lines
}

func sayRecord(record *kgo.Record) {
	var headers []string
	for _, header := range record.Headers {
		headers = append(headers, header.Key+"="+encode(header.Value))
	}
	say("record", record.Timestamp.UnixMilli(), record.Partition, record.Offset,
		strings.Join(headers, ","), encode(record.Key), encode(record.Value))
}

func say(fields ...any) {
	fmt.Printf(strings.Repeat("%v\t", len(fields)-1)+"%v\n", fields...)
}

func encode(bytes []byte) string {
	if bytes == nil {
		return "NULL"
	}
	return url.QueryEscape(string(bytes))
}

func decode(field string) []byte {
	if field == "NULL" {
		return nil
	}
	return []byte(must(url.QueryUnescape(field)))
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
