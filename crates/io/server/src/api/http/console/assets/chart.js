// A small line chart of the last few minutes.

import { element, show } from './dom.js';

const SPAN_MIN_MS = 30_000;
/** Nothing is measured while the console is closed, so the line breaks at a longer gap. */
const GAP_MS = 15_000;

function svg(tag, attributes, ...children) {
  const node = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 1.5, 2, 3, 5, 7.5, 10].find((step) => step * power >= value) * power;
}

/** Each series is its label, its class, and the field of a point that it draws. */
export function chart(id, points, series, format) {
  const end = points.at(-1)?.time_ms ?? 0;
  const span = Math.max(SPAN_MIN_MS, end - (points[0]?.time_ms ?? 0));
  const values = points.flatMap((point) => series.map(([, , field]) => point[field] ?? 0));
  const top = roundUp(Math.max(1, ...values) * 1.05);
  const shapes = series.toReversed().flatMap(([, style, field]) => {
    const runs = [];
    let last = -Infinity;
    for (const point of points.filter((point) => point[field] !== null)) {
      if (point.time_ms - last > GAP_MS) runs.push([]);
      last = point.time_ms;
      runs.at(-1).push([100 - (100 * (end - last)) / span, 99 - (99 * point[field]) / top]);
    }
    return runs.flatMap((run) => [
      svg('polygon', { class: style, points: [[run[0][0], 100], ...run, [run.at(-1)[0], 100]].join(' ') }),
      svg('polyline', { class: style, points: run.join(' ') }),
    ]);
  });
  const key = ([label, style, field]) => {
    const now = points.at(-1)?.[field] ?? null;
    return element('span', element(`i.swatch.${style}`), now === null ? label : `${label} ${format(now)}`);
  };
  show(
    id,
    element('div.axis', element('span', format(top)), element('span', `last ${Math.round(span / 1000)} s`)),
    svg('svg', { viewBox: '0 0 100 100', preserveAspectRatio: 'none', 'aria-hidden': true }, ...shapes),
    element('p.legend', ...series.map(key)),
  );
}
