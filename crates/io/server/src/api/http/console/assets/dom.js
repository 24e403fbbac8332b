// Builds the page from nodes and text. Stored data is not trusted, so nothing is ever parsed as
// HTML; the content security policy would refuse that too.

export const byId = (id) => document.getElementById(id);

/** `name` is a tag and its classes, as in `span.muted`. A string among the children is text. */
export function element(name, ...children) {
  const [tag, ...classes] = name.split('.');
  const node = document.createElement(tag);
  node.classList.add(...classes);
  node.append(...children);
  return node;
}

/** Leaves alone what has not changed, so that a selection or a click survives a refresh. */
export function show(id, ...children) {
  const [target, fresh] = [byId(id), byId(id).cloneNode()];
  fresh.append(...children);
  if (!fresh.isEqualNode(target)) target.replaceChildren(...fresh.childNodes);
}

/** Each column is its heading, its cell's class, and a function from a row to the cell. */
export function table(id, columns, rows, { empty, most = 8, total = rows.length }) {
  if (rows.length === 0) return show(id, element('p.empty', empty));
  const cell = (tag, style, content) => element(style ? `${tag}.${style}` : tag, content);
  const heading = element('tr', ...columns.map(([title, style]) => cell('th', style, title)));
  const line = (row) => element('tr', ...columns.map(([, style, of]) => cell('td', style, of(row))));
  const more = total > most ? element('p.more', `and ${whole(total - most)} more`) : '';
  show(id, element('table', heading, ...rows.slice(0, most).map(line)), more);
}

export function meter(fraction, text, state) {
  const fill = element(state ? `i.${state}` : 'i');
  fill.style.width = `${Math.min(1, fraction) * 100}%`;
  return element('span', element('span.meter', fill), text);
}

/** Control characters, and those that hide or reorder the text around them. */
const INVISIBLE = /[\p{Cc}\p{Bidi_Control}\u200b\u2028\u2029\ufeff]/gu;

/** A key, a value or a name that a client chose: a string, `{base64}`, or null. */
export function data(value, lengthMax = 2000) {
  if (value === null) return element('span.muted', 'none');
  const isText = typeof value === 'string';
  const text = isText ? value : value.base64;
  const escape = (c) => (c === '\n' ? '\\n' : `\\u{${c.codePointAt(0).toString(16)}}`);
  const rest = text.length - lengthMax;
  return element(
    'span.data',
    isText ? '' : element('span.tag', 'base64'),
    text.slice(0, lengthMax).replace(INVISIBLE, escape),
    rest > 0 ? element('span.muted', ` … and ${whole(rest)} more characters`) : '',
  );
}

export const whole = (number) => Math.round(number).toLocaleString('en');
export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? '' : 's'}`;
export const rate = (number) => (number > 0 && number < 10 ? number.toFixed(1) : whole(number));

export function duration(ms) {
  if (ms < 1000) return `${ms < 10 ? ms.toFixed(1) : whole(ms)} ms`;
  return ms < 120_000 ? `${rate(ms / 1000)} s` : `${whole(ms / 60_000)} min`;
}

export function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${rate(number / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][power]}`;
}

/** Fetches from the node that served the page. Fails with the node's own message if it has one. */
export async function request(path, options = {}) {
  // A page that was opened with credentials in its address may not fetch relative to that.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(10_000), ...options });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  throw new Error(body.message ?? `the node answered ${response.status}`);
}

export const getJson = async (path, options) => (await request(path, options)).json();
