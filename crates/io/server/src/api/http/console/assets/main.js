// Picks the page by the address, and keeps the overview fresh while somebody can see it.

import { leave, openEvents, openKeys } from './browse.js';
import { byId, getJson, show } from './dom.js';
import { render } from './overview.js';

const REFRESH_MS = 1000;

function navigate() {
  const [name, query] = location.hash.slice(1).split('?');
  const page = ['keys', 'events'].includes(name) ? name : 'overview';
  for (const section of document.querySelectorAll('.page')) section.hidden = section.id !== page;
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.hash === `#${page}` ? 'page' : null;
  }
  ({ overview: leave, keys: openKeys, events: openEvents })[page](new URLSearchParams(query));
}

async function refresh() {
  let failure = null;
  try {
    render(await getJson('console/overview'));
  } catch (error) {
    failure = error;
  }
  // Stale figures must never look current.
  document.body.classList.toggle('stale', failure !== null);
  byId('offline').hidden = failure === null;
  if (failure) {
    document.title = 'No answer · Kore';
    show('offline', `This node gives no answer (${failure.message}). Any other node serves the same console.`);
  }
}

addEventListener('hashchange', navigate);
navigate();
for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
