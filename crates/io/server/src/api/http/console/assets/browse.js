// The pages for keys and events. They use the public HTTP API, with the rights of whoever logged in.

import { byId, bytes, count, data, element, getJson, request, show, table } from './dom.js';

const PAGE_EVENTS = 25;
const PAGE_KEYS = 25;
const keyForm = byId('key-form');
const scanForm = byId('scan-form');
const eventForm = byId('event-form');
const findForm = byId('find-form');

/** Aborted when something else is asked for, so that a slow answer cannot overwrite a newer one. */
let current = new AbortController();

export function leave() {
  current.abort();
  current = new AbortController();
  show('follow', 'Follow all partitions');
}

async function attempt(id, action) {
  leave();
  const { signal } = current;
  try {
    await action(signal);
  } catch (error) {
    if (signal.aborted) return;
    leave();
    show(id, element('p.error', data(error.message)));
  }
}

function fill(form, field, names, parameters) {
  const chosen = form[field].value;
  form[field].replaceChildren(...names.map((name) => element('option', name)));
  if (names.includes(chosen)) form[field].value = chosen;
  for (const [name, value] of parameters) {
    const input = form.elements.namedItem(name);
    if (input) input.value = value;
  }
}

/** The form goes into the address, which can then be shared. */
function submitTo(page, form) {
  form.onsubmit = (event) => {
    event.preventDefault();
    history.pushState(null, '', `#${page}?${new URLSearchParams(new FormData(form))}`);
    dispatchEvent(new Event('hashchange'));
  };
}

/** A link that reads the key. The form cannot take a routing key that is not text. */
function keyLink(name, { key, routing_key: routing }) {
  if (routing?.base64) return data(key, 200);
  const encoding = typeof key === 'string' ? 'text' : 'base64';
  const link = element('a', data(key, 200));
  link.href = `#keys?${new URLSearchParams({ table: name, key: key.base64 ?? key, routing: routing ?? '', encoding })}`;
  return link;
}

/** A scan builds an index on the leaders, so the page lists keys only when it is asked to. */
async function listKeys(parameters, signal) {
  const [name, prefix] = [parameters.get('scan'), parameters.get('prefix') ?? ''];
  const path = `v1/tables/${encodeURIComponent(name)}`;
  let [rows, cursor] = [[], parameters.get('cursor') ?? undefined];
  byId('more-keys').disabled = true;
  show('key-list', element('p.empty', 'Scanning…'));
  const size = await getJson(`${path}/count`, { signal });
  show('table-size', `The table has ${count(size.rows, 'key')}, in ${bytes(size.stored_bytes)}. Keys are in order within each partition.`);
  while (rows.length < PAGE_KEYS && cursor !== null) {
    const query = { prefix, keys_only: true, lease: '10m', limit: PAGE_KEYS - rows.length, ...(cursor && { cursor }) };
    const page = await getJson(`${path}/rows?${new URLSearchParams(query)}`, { signal });
    [rows, cursor] = [[...rows, ...page.rows], page.cursor];
  }
  table('key-list', [
    ['Key', 'wrap', (it) => keyLink(name, it)],
    ['Routing key', 'wrap', (it) => data(it.routing_key, 200)],
    ['Version', 'number', (it) => it.version],
    ['Bytes', 'number', (it) => it.value_bytes],
    ['Expires', 'muted', (it) => it.expires ?? 'never'],
  ], rows, { empty: 'No keys here.', most: PAGE_KEYS });
  byId('more-keys').disabled = cursor === null;
  byId('more-keys').onclick = () => {
    location.hash = `#keys?${new URLSearchParams({ scan: name, prefix, cursor })}`;
  };
}

export const openKeys = (parameters) => attempt(parameters.has('scan') ? 'key-list' : 'row', async (signal) => {
  const { tables } = await getJson('v1/tables', { signal });
  fill(keyForm, 'table', tables.map((it) => it.name), parameters);
  fill(scanForm, 'scan', tables.map((it) => it.name), parameters);
  if (parameters.has('scan')) return listKeys(parameters, signal);
  if (!parameters.has('key')) return show('row', tables.length ? '' : element('p.empty', 'There is no table that you may read.'));
  const text = parameters.get('key');
  const key = parameters.get('encoding') === 'base64' ? { base64: text } : text;
  const get = { table: parameters.get('table'), key, routing_key: parameters.get('routing') || undefined };
  // Read with a batch, because a browser would rewrite a key such as `..` in a path.
  const { reads: [row] } = await getJson('v1/batch', {
    method: 'POST',
    headers: { 'Content-Type': 'application/json' },
    body: JSON.stringify({ parts: [{ get }] }),
    signal,
  });
  if (row === null) return show('row', element('p.empty', 'The table has no key ', data(key), '.'));
  const fields = { Key: data(key), Value: data(row.value, 100_000), Version: row.version, Expires: row.expires ?? 'never' };
  show('row', element('dl', ...Object.entries(fields).flatMap(([name, it]) => [element('dt', name), element('dd', it)])));
});

function showEvents(events, empty, id = 'event-list') {
  const header = ({ name, value }) => element('div', data(name, 100), ': ', data(value, 100));
  const hasHeaders = events.some((it) => it.headers.length > 0);
  table(id, [
    ['Partition', 'number', (it) => it.partition],
    ['Offset', 'number', (it) => it.offset],
    ['Committed', 'muted', (it) => it.time],
    ['Key', 'wrap', (it) => data(it.key, 200)],
    ['Value', 'wrap', (it) => data(it.value)],
    ...(hasHeaders ? [['Headers', 'wrap', (it) => element('div', ...it.headers.map(header))]] : []),
  ], events, { empty, most: PAGE_EVENTS });
}

function pageButton(id, from) {
  byId(id).disabled = from === null;
  byId(id).onclick = () => {
    eventForm.from.value = from;
    eventForm.requestSubmit();
  };
}

const streamPath = () => `v1/streams/${encodeURIComponent(eventForm.stream.value)}`;

/** A stream has no index, so the node reads it a part at a time, from the oldest event or from a time. */
async function findEvents(parameters, signal) {
  const path = `v1/streams/${encodeURIComponent(parameters.get('find'))}/events`;
  const search = { key: findForm.key.value, from: findForm.since.value.trim() || 'oldest', all_partitions: findForm.all.value };
  let [events, cursor] = [[], parameters.get('cursor') ?? '0'];
  showEvents(events, 'Searching…', 'found-list');
  while (events.length < PAGE_EVENTS && cursor !== null) {
    const page = await getJson(`${path}?${new URLSearchParams({ ...search, cursor, limit: PAGE_EVENTS - events.length })}`, { signal });
    [events, cursor] = [[...events, ...page.events], page.cursor];
    const none = `No ${parameters.has('cursor') ? 'further ' : ''}event has this key${page.all_partitions ? '' : ', in the partition that it hashes to'}.`;
    showEvents(events, cursor === null ? none : 'Searching…', 'found-list');
    if (events.length && events.length < PAGE_EVENTS && cursor !== null) byId('found-list').append(element('p.empty', 'Searching…'));
  }
  byId('more-found').disabled = cursor === null;
  byId('more-found').onclick = () => {
    location.hash = `#events?${new URLSearchParams({ ...Object.fromEntries(parameters), cursor })}`;
  };
}

export const openEvents = (parameters) => attempt(parameters.has('find') ? 'found-list' : 'event-list', async (signal) => {
  const { streams } = await getJson('v1/streams', { signal });
  eventForm.from.value = '';
  fill(eventForm, 'stream', streams.map((it) => it.name), parameters);
  fill(findForm, 'find', streams.map((it) => it.name), parameters);
  byId('more-found').disabled = true;
  show('found-list', '');
  if (parameters.has('find')) return findEvents(parameters, signal);
  if (!eventForm.stream.value) return showEvents([], 'There is no such stream that you may read.');
  const path = `${streamPath()}/partitions/${Number(eventForm.partition.value)}/events`;
  const read = (from) => getJson(`${path}?${new URLSearchParams({ from, limit: PAGE_EVENTS })}`, { signal });
  const { first_offset: oldest, end_offset: end } = await read('oldest');
  const page = await read(eventForm.from.value.trim() || Math.max(oldest, end - PAGE_EVENTS));
  showEvents(page.events, `No events here. The next will have offset ${page.end_offset}.`);
  pageButton('earlier', page.first_offset > oldest ? Math.max(oldest, page.first_offset - PAGE_EVENTS) : null);
  pageButton('later', page.next_offset < page.end_offset ? page.next_offset : null);
});

const follow = () => attempt('event-list', async (signal) => {
  show('follow', 'Stop following');
  ['earlier', 'later'].forEach((id) => pageButton(id, null));
  const response = await request(`${streamPath()}/tail`, { signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let [events, partial] = [[], ''];
  for (;;) {
    showEvents(events, 'Waiting for the next event…');
    const { value, done } = await reader.read();
    if (done) throw new Error('the node ended the tail');
    const lines = (partial + value).split('\n');
    partial = lines.pop();
    const messages = lines.filter(Boolean).slice(-PAGE_EVENTS).map((line) => JSON.parse(line));
    const stop = messages.find((it) => it.type === 'error');
    if (stop) throw new Error(stop.message);
    events = [...messages.filter((it) => it.type === 'event').reverse(), ...events].slice(0, PAGE_EVENTS);
    // Nobody can read faster than this, and backpressure slows the node to match.
    await new Promise((resolve) => setTimeout(resolve, 100));
    signal.throwIfAborted();
  }
});

submitTo('keys', keyForm);
submitTo('keys', scanForm);
submitTo('events', eventForm);
submitTo('events', findForm);
byId('follow').onclick = () => (byId('follow').textContent.startsWith('Stop') ? leave() : follow());
