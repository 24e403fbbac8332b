"""The confluent-kafka client, behind the lines that ../src/lines.rs describes."""

import os
import sys
from threading import Thread
from urllib.parse import quote_plus, unquote_to_bytes

from confluent_kafka import Consumer, Producer


def produce(brokers, topic, codec, is_like_java):
    settings = {"bootstrap.servers": brokers, "compression.type": codec}
    if is_like_java == "true":
        settings.update({"enable.idempotence": True, "partitioner": "murmur2_random"})
    if "DRIVER_RETRIES" in os.environ:
        settings["retries"] = os.environ["DRIVER_RETRIES"]
    producer = Producer({**settings, **login()})

    def send(number, time, headers, key, value):
        def report(error, placed):
            if error:
                say("failed", number, error)
            else:
                offset = placed.offset()
                say("acked", number, placed.partition(), -1 if offset is None else offset)

        pairs = (header.split("=") for header in headers.split(",") if header)
        producer.produce(
            topic,
            key=decode(key),
            value=decode(value),
            headers=[(name, decode(field)) for name, field in pairs],
            timestamp=int(time),
            on_delivery=report,
        )

    reader = read_lines(send)
    while reader.is_alive():
        producer.poll(0.1)
    producer.flush()


def consume(brokers, topic, group, isolation):
    consumer = Consumer(
        {
            "bootstrap.servers": brokers,
            "group.id": group,
            "isolation.level": isolation,
            "auto.offset.reset": "earliest",
            **({"group.protocol": "consumer"} if "DRIVER_KIP848" in os.environ else {}),
            **login(),
        }
    )
    consumer.subscribe([topic])
    reader = read_lines(lambda *_: None)
    while reader.is_alive():
        record = consumer.poll(0.1)
        if record is None:
            continue
        if record.error():
            sys.exit(str(record.error()))
        _, time = record.timestamp()
        headers = ",".join(f"{name}={encode(value)}" for name, value in record.headers() or [])
        key, value = encode(record.key()), encode(record.value())
        say("record", time, record.partition(), record.offset(), headers, key, value)
    consumer.close()


def transact(brokers, topic):
    producer = Producer({"bootstrap.servers": brokers, "transactional.id": topic, **login()})
    producer.init_transactions()
    producer.begin_transaction()
    producer.produce(topic, b"transaction")
    producer.commit_transaction()


def login():
    if "DRIVER_CA" not in os.environ:
        return {}
    return {
        "security.protocol": "SASL_SSL",
        "ssl.ca.location": os.environ["DRIVER_CA"],
        "sasl.mechanisms": "PLAIN",
        "sasl.username": os.environ["DRIVER_USER"],
        "sasl.password": os.environ["DRIVER_TOKEN"],
    }


def read_lines(take):
    def read():
        for line in sys.stdin:
            take(*line.rstrip("\n").split("\t"))

    reader = Thread(target=read, daemon=True)
    reader.start()
    return reader


def say(*fields):
    print(*fields, sep="\t", flush=True)


def encode(data):
    return "NULL" if data is None else quote_plus(data)


def decode(field):
    return None if field == "NULL" else unquote_to_bytes(field)


if __name__ == "__main__":
    {"produce": produce, "consume": consume, "transact": transact}[sys.argv[1]](*sys.argv[2:])
