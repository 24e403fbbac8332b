"""A transactional producer, behind the lines that ../src/transactions.rs describes."""

import sys

from confluent_kafka import Producer


def transfers(brokers: str, topic: str) -> None:
    producer = Producer({"bootstrap.servers": brokers, "transactional.id": topic})
    producer.init_transactions()
    for line in map(str.strip, sys.stdin):
        if line == "commit":
            producer.commit_transaction()
        elif line == "abort":
            producer.abort_transaction()
        else:
            producer.begin_transaction()
            for partition in range(3):
                producer.produce(topic, line.encode(), partition=partition)
            producer.flush()
        print("done", flush=True)


if __name__ == "__main__":
    transfers(*sys.argv[1:])
