"""Python's three clients, in the modes that ../../conformance/src/quirks.rs describes.

Each mode uses one name for its topic, group and transactional ID.
"""

import asyncio
import os
import sys

import aiokafka
import confluent_kafka
import kafka

GROUPS = 6


async def oversize(brokers: str, name: str) -> None:
    """Awaits each send and the commit, but no record's own result. Says how the commit ended."""
    producer = aiokafka.AIOKafkaProducer(bootstrap_servers=brokers.split(","), transactional_id=name)
    await producer.start()
    await producer.begin_transaction()
    for _ in range(100):
        await producer.send(name, bytes(500_000))
    await producer.send_offsets_to_transaction({aiokafka.TopicPartition(name, 0): 100}, name)
    try:
        await producer.commit_transaction()
        say("committed")
    except aiokafka.errors.KafkaError as error:
        say(type(error).__name__)


async def assign_late(brokers: str, name: str) -> None:
    """Groups commit offset 0. After a line they assign themselves, and each says what it then reads first."""
    partition, consumers = aiokafka.TopicPartition(name, 0), []
    for nth in range(GROUPS):
        settings = {"bootstrap_servers": brokers.split(","), "group_id": f"{name}-{nth}", "enable_auto_commit": False}
        async with aiokafka.AIOKafkaConsumer(**settings) as earlier:
            earlier.assign([partition])
            await earlier.commit({partition: 0})
        consumers.append(aiokafka.AIOKafkaConsumer(**settings))
        await consumers[-1].start()
        await consumers[-1].committed(partition)
    say("ready")
    await asyncio.to_thread(sys.stdin.readline)
    for consumer in consumers:
        consumer.assign([partition])
        say(await consumer.position(partition))


async def copy_with_aiokafka(brokers: str, name: str) -> None:
    """Copies the first record within its topic, in a transaction that aborts and in one that commits."""
    consumer = aiokafka.AIOKafkaConsumer(
        name,
        bootstrap_servers=brokers.split(","),
        group_id=name,
        enable_auto_commit=False,
        auto_offset_reset="earliest",
    )
    async with (
        consumer,
        aiokafka.AIOKafkaProducer(bootstrap_servers=brokers.split(","), transactional_id=name) as producer,
    ):
        record = await consumer.getone()
        for end in producer.abort_transaction, producer.commit_transaction:
            await producer.begin_transaction()
            await producer.send_and_wait(name, record.value)
            await producer.send_offsets_to_transaction({aiokafka.TopicPartition(name, 0): 1}, name)
            await end()


def copy_with_kafka_python(brokers: str, name: str) -> None:
    """Likewise, but with a transactional ID of its own, which may have another coordinator than the group."""
    consumer = kafka.KafkaConsumer(
        name,
        bootstrap_servers=brokers.split(","),
        group_id=name,
        enable_auto_commit=False,
        auto_offset_reset="earliest",
    )
    record, producer = (
        next(consumer),
        kafka.KafkaProducer(bootstrap_servers=brokers.split(","), transactional_id=f"{name}-id"),
    )
    offsets = {kafka.TopicPartition(name, 0): kafka.OffsetAndMetadata(1, "", -1)}
    producer.init_transactions()
    for end in producer.abort_transaction, producer.commit_transaction:
        producer.begin_transaction()
        producer.send(name, record.value).get()
        producer.send_offsets_to_transaction(offsets, name)
        end()


def copy_self_assigned(brokers: str, name: str) -> None:
    """A consumer of KIP-848 assigns itself. It commits offset 0, and then 1 in a transaction with a copy."""
    settings = {"bootstrap.servers": brokers, "group.id": name, "enable.auto.commit": False}
    consumer = confluent_kafka.Consumer({**settings, "group.protocol": "consumer"})
    start = [confluent_kafka.TopicPartition(name, 0, 0)]
    consumer.assign(start)
    (record,) = consumer.consume()
    consumer.commit(offsets=start, asynchronous=False)
    producer = confluent_kafka.Producer({"bootstrap.servers": brokers, "transactional.id": name})
    producer.init_transactions()
    producer.begin_transaction()
    producer.produce(name, record.value())
    producer.send_offsets_to_transaction(
        [confluent_kafka.TopicPartition(name, 0, 1)], consumer.consumer_group_metadata()
    )
    producer.commit_transaction()


def outlast_a_stop(brokers: str, name: str) -> None:
    """Commits a record and an offset for each line, with the setting that the manual asks for."""
    settings = {"bootstrap.servers": brokers, "metadata.recovery.strategy": "none"}
    group = confluent_kafka.Consumer({**settings, "group.id": name}).consumer_group_metadata()
    producer = confluent_kafka.Producer({**settings, "transactional.id": name, "transaction.timeout.ms": 600_000})
    producer.init_transactions()
    for offset, line in enumerate(sys.stdin, 1):
        producer.begin_transaction()
        producer.produce(name, line.encode())
        producer.send_offsets_to_transaction([confluent_kafka.TopicPartition(name, 0, offset)], group)
        producer.commit_transaction()
        say("done")


def say(what: object) -> None:
    print(what, flush=True)


if __name__ == "__main__":
    running = globals()[sys.argv[1]](*sys.argv[2:])
    if running:
        asyncio.new_event_loop().run_until_complete(running)
    # The clients' own threads would keep the process.
    os._exit(0)
