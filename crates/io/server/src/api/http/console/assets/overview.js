// Draws what `console/overview` returns. Lists put the worst first and are cut short, and nodes and
// partitions are also drawn as tiles, so that the page is as long for any size of cluster.

import { chart } from './chart.js';
import { byId, bytes, count, data, duration, element, meter, rate, show, table, whole } from './dom.js';

const NODES_LISTED = 10;
const PROBLEMS_LISTED = 6;
const PARTITION_STATES = { good: '', degraded: ' A replica is down or behind.', down: '' };

let latest = null;
let pointedPartition = null;

export function render(overview) {
  latest = overview;
  for (const draw of [health, charts, nodes, heatMap, hotKeys, groups, undecided, catchingUp, sizes]) {
    draw(overview);
  }
}

function health({ cluster, served_by, healthy, problems, nodes, partitions }) {
  const total = (tiles) => tiles.reduce((sum, it) => sum + it.partitions.length, 0);
  const all = total(partitions);
  const down = total(partitions.filter((it) => it.state === 'down'));
  const state = healthy ? 'good' : down > 0 ? 'down' : 'degraded';
  const label = { good: 'Healthy', degraded: 'Degraded', down: 'Unavailable' }[state];
  const partly = down > 0 && down < all ? ` in ${count(down, 'partition')}` : '';
  const answering = nodes.filter((node) => node.state !== 'unreachable').length;
  byId('health').className = `card wide ${state}`;
  document.title = healthy ? 'Kore' : `${label} · Kore`;
  show('identity', `Cluster ${cluster}, seen from node ${served_by}`);
  show('verdict', label + partly);
  show(
    'summary',
    `${whole(answering)} of ${count(nodes.length, 'node')} answering · `,
    `${whole(all - down)} of ${count(all, 'partition')} with a leader · `,
    count(partitions.reduce((sum, it) => sum + it.keys, 0), 'key'),
  );
  const line = ({ text, is_fault }) => {
    const [what, ...advice] = text.split('\n');
    return element(`li.${is_fault ? state : 'good'}`, element('span.dot'), what, element('span.muted', advice.join(' ')));
  };
  const rest = problems.length - PROBLEMS_LISTED;
  const more = rest > 0 ? element('li.muted', `and ${whole(rest)} more, which "kore cluster status" lists`) : '';
  show('problems', ...problems.slice(0, PROBLEMS_LISTED).map(line), more);
}

function charts({ history }) {
  const now = history.at(-1);
  show('throughput', now ? rate(now.committed) : '–');
  show('latency', now?.p99_ms != null ? duration(now.p99_ms) : '–');
  show('failures', now ? rate(now.not_attempted + now.unknown) : '–');
  const throughput = [['Committed', 'first', 'committed'], ['Gets', 'second', 'gets'], ['Aborted', 'warning', 'aborted']];
  chart('throughput-chart', history, throughput, rate);
  chart('latency-chart', history, [['p99', 'first', 'p99_ms'], ['Median', 'second', 'p50_ms']], duration);
  chart('failures-chart', history, [['Not attempted', 'warning', 'not_attempted'], ['Unknown', 'alarm', 'unknown']], rate);
}

/** Makes the grid hold so many tiles, about `aspect` times as wide as it is high. */
function tiles(id, number, aspect) {
  const grid = byId(id);
  if (grid.children.length !== number) {
    const columns = 8 * Math.max(2, Math.ceil(Math.sqrt(number * aspect) / 8));
    grid.style.setProperty('--columns', columns);
    grid.style.setProperty('--gap', `${columns > 64 ? 1 : columns > 24 ? 2 : 4}px`);
    grid.replaceChildren(...Array.from({ length: number }, () => element('i')));
  }
  return grid.children;
}

const indexOfTile = ({ target, currentTarget }) => [...currentTarget.children].indexOf(target);
const severity = ({ state }) => (state === 'up' ? 'good' : state === 'unreachable' ? 'down' : 'degraded');

function nodes({ nodes }) {
  const isLarge = nodes.length > NODES_LISTED;
  byId('node-tiles').hidden = byId('node-filter').hidden = !isLarge;
  let listed = nodes;
  if (isLarge) {
    const grid = tiles('node-tiles', nodes.length, Math.max(14, 2500 / nodes.length));
    nodes.forEach((node, nth) => {
      grid[nth].className = severity(node);
      grid[nth].title = `Node ${node.node} at ${node.address}: ${node.state}`;
    });
    const wanted = byId('node-filter').value.trim();
    const matches = ({ node, address, rack, state }) =>
      /^\d+$/.test(wanted) ? node === Number(wanted) : `${address} ${rack} ${state}`.includes(wanted);
    const rank = (node) => ['down', 'degraded', 'good'].indexOf(severity(node));
    listed = nodes.filter(matches).sort((a, b) => rank(a) - rank(b) || b.cpu_cores - a.cpu_cores);
  }
  const known = (field, format) => (node) => (node[field] === null ? '–' : format(node[field]));
  const gauge = ({ used, limit, is_near }) => meter(used / limit, bytes(used), is_near && 'down');
  const rack = nodes.some((node) => node.rack) ? [['Rack', '', (node) => data(node.rack)]] : [];
  table('nodes', [
    ['Node', '', (node) => element('b', node.node)],
    ['State', '', (node) => element(`span.${severity(node)}`, element('span.dot'), node.state)],
    ['Address', '', (node) => data(node.address)],
    ...rack,
    ['Memory', '', known('memory', gauge)],
    ['Disk', '', known('disk', gauge)],
    ['Leads', 'number', known('leads', whole)],
    ['Replicas', 'number', known('replicas', whole)],
    ['Batches/s', 'number', known('committed', rate)],
    ['Commit p99', 'number', known('p99_ms', duration)],
    ['Sync p99', 'number', known('sync_p99_ms', duration)],
    ['CPU cores', 'number', known('cpu_cores', (cores) => cores.toFixed(2))],
  ], listed, { empty: 'No node matches.', most: NODES_LISTED });
}

function heatMap({ partitions }) {
  const field = byId('heat-by').value;
  const format = { requests: (it) => `${rate(it)} requests/s`, keys: (it) => count(it, 'key'), bytes }[field];
  const top = partitions.reduce((top, it) => Math.max(top, it[field]), 0);
  const grid = tiles('heat-map', partitions.length, 4);
  partitions.forEach((partition, nth) => {
    grid[nth].className = partition.state;
    // Scale by the square root, or one hot partition would make all others look idle.
    grid[nth].style.setProperty('--heat', top > 0 ? Math.sqrt(partition[field] / top).toFixed(2) : 0);
  });
  show('heat-max', format(top));
  const nth = pointedPartition ?? partitions.findIndex((it) => it[field] === top);
  if (!partitions[nth]) return show('heat-detail');
  const { leader, replicas, requests, keys, bytes: size, state } = partitions[nth];
  const held = partitions[nth].partitions;
  const name = held.length > 1 ? `s ${held.slice(0, 3).join(', ')}${held.length > 3 ? ', …' : ''} (Raft group ${nth})` : ` ${nth}`;
  show(
    'heat-detail',
    `${pointedPartition === null ? 'Highest: partition' : 'Partition'}${name}, on node${replicas.length > 1 ? 's' : ''} ${replicas.join(', ')}, `,
    leader === null ? 'has no leader. ' : `is led by node ${leader}. `,
    `${rate(requests)} requests/s, ${count(keys, 'key')}, ${bytes(size)}.${PARTITION_STATES[state]}`,
  );
}

function hotKeys({ hot_keys }) {
  const link = ({ name, is_event, key, routing_key, partition }) => {
    const routing = routing_key === null ? '' : element('span.muted', ' via ', data(routing_key));
    const node = element('a', element('span.tag', name), data(key), routing);
    node.title = node.textContent.slice(name.length);
    const text = (it) => it.base64 ?? it;
    const target = is_event
      ? { stream: name, partition }
      : { table: name, key: text(key), routing: text(routing_key ?? ''), encoding: key.base64 ? 'base64' : 'text' };
    node.href = `#${is_event ? 'events' : 'keys'}?${new URLSearchParams(target)}`;
    return node;
  };
  const columns = [
    ['Key', 'clip', link],
    ['Partition', 'number', (it) => it.partition ?? '–'],
    ['Requests/s', 'number', (it) => `~${whole(Math.max(1, it.requests))}`],
  ];
  const empty = 'No key stands out in the last few seconds.';
  table('hot-keys', columns, hot_keys.slice(0, 7), { empty });
  table('keys-in-use', columns, hot_keys.filter((it) => !it.is_event), { empty, most: 20 });
}

function groups({ groups, partitions }) {
  byId('groups-missing').hidden = partitions.every((it) => it.state !== 'down');
  table('groups', [
    ['Group', 'clip', (it) => element('span', element('span.tag', it.stream), data(it.group))],
    ['Members', 'number', (it) => whole(it.members)],
    ['Lag', 'number', (it) => `${it.is_partial ? '≥ ' : ''}${whole(it.lag)}`],
  ], groups, { empty: 'No group has members or committed offsets.' });
}

function undecided({ undecided }) {
  table('undecided', [
    ['Partition', 'clip', (it) => it.partition],
    ['Batches', 'number', (it) => whole(it.batches)],
    ['Oldest', 'number', (it) => duration(it.oldest_ms)],
  ], undecided, { empty: 'None has waited for more than half a second.' });
}

function catchingUp({ catching_up }) {
  const left = ({ snapshots, bytes_per_second, entries, events }) => [
    snapshots > 0 && `${count(snapshots, 'snapshot')} at ${bytes(bytes_per_second)}/s`,
    entries > 0 && `${whole(entries)} log ${entries === 1 ? 'entry' : 'entries'}`,
    events > 0 && count(events, 'old event'),
  ].filter(Boolean).join(', ') || 'Waiting for its peers';
  table('catching-up', [
    ['Node', '', (it) => element('b', it.node)],
    ['Replicas done', '', ({ replicas, behind }) => meter(1 - behind / replicas, `${replicas - behind} of ${replicas}`)],
    ['Still to come', 'wrap', left],
  ], catching_up, { empty: 'No node that answers is behind.' });
}

function sizes({ streams, tables }) {
  const columns = [
    ['Name', 'clip', (it) => it.name],
    ['Size', 'number', (it) => (it.bytes === null ? '–' : bytes(it.bytes))],
  ];
  const quota = (it) => (it.quota === null ? '–' : meter(Math.min(1, it.bytes / (it.quota || 1)), bytes(it.quota)));
  table('stream-sizes', [...columns, ['Quota', '', quota]], streams, { empty: 'There are no streams.' });
  table('table-sizes', columns, tables, { empty: 'There are no tables.' });
}

const redraw = (draw) => latest && draw(latest);
byId('heat-by').onchange = () => redraw(heatMap);
byId('node-filter').oninput = () => redraw(nodes);
byId('node-tiles').onclick = (event) => {
  byId('node-filter').value = latest.nodes[indexOfTile(event)]?.node ?? '';
  redraw(nodes);
};
byId('heat-map').onpointerover = (event) => {
  const nth = indexOfTile(event);
  if (nth >= 0) pointedPartition = nth;
  redraw(heatMap);
};
byId('heat-map').onpointerleave = () => {
  pointedPartition = null;
  redraw(heatMap);
};
