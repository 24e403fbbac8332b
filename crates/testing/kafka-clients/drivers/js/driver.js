// KafkaJS, behind the lines that ../src/lines.rs describes.

const fs = require('node:fs');
const readline = require('node:readline');
const { CompressionTypes, Kafka } = require('kafkajs');

const input = () => readline.createInterface({ input: process.stdin });

async function produce(kafka, topic, codec) {
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[codec];
  const producer = kafka.producer();
  await producer.connect();
  for await (const line of input()) {
    const [number, timestamp, pairs, key, value] = line.split('\t');
    const headers = {};
    for (const [name, field] of pairs.split(',').filter(Boolean).map((it) => it.split('='))) {
      (headers[name] ??= []).push(decode(field));
    }
    const messages = [{ key: decode(key), value: decode(value), headers, timestamp }];
    await producer.send({ topic, compression, messages }).then(
      ([placed]) => say('acked', number, placed.partition, placed.baseOffset),
      (error) => say('failed', number, error.message),
    );
  }
  await producer.disconnect();
}

async function consume(kafka, topic, groupId, isolation) {
  const consumer = kafka.consumer({ groupId, readUncommitted: isolation === 'read_uncommitted' });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({
    eachMessage: async ({ partition, message: { timestamp, offset, headers, key, value } }) => {
      const pairs = Object.entries(headers).flatMap(([name, all]) => [all].flat().map((it) => `${name}=${encode(it)}`));
      say('record', timestamp, partition, offset, pairs.join(','), encode(key), encode(value));
    },
  });
  for await (const _ of input());
  await consumer.disconnect();
}

async function transact(kafka, topic) {
  const producer = kafka.producer({ transactionalId: topic, idempotent: true, retry: { retries: 1 } });
  await producer.connect();
  const transaction = await producer.transaction();
  await transaction.send({ topic, messages: [{ value: 'transaction' }] });
  await transaction.commit();
  await producer.disconnect();
}

function login() {
  const { DRIVER_CA: ca, DRIVER_USER: username, DRIVER_TOKEN: password } = process.env;
  return ca ? { ssl: { ca: fs.readFileSync(ca) }, sasl: { mechanism: 'plain', username, password } } : {};
}

function say(...fields) {
  console.log(fields.join('\t'));
}

function encode(bytes) {
  return bytes === null ? 'NULL' : bytes.toString('hex').replace(/../g, '%$&');
}

function decode(field) {
  const byte = (_, hex) => String.fromCharCode(parseInt(hex, 16));
  return field === 'NULL' ? null : Buffer.from(field.replace(/%(..)/g, byte), 'latin1');
}

// KafkaJS would log to standard output, which is for our lines.
const logCreator = () => (entry) => console.error(JSON.stringify(entry.log));
const [role, brokers, ...rest] = process.argv.slice(2);
const kafka = new Kafka({ brokers: brokers.split(','), logCreator, ...login() });
({ produce, consume, transact })[role](kafka, ...rest).catch((error) => {
  console.error(error);
  process.exit(1);
});
