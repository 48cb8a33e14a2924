// Polls the node, and has each part of the page draw what is known.

import { drawBlocks } from "./blocks.js";
import { drawCondition, drawStake, drawUnreachable, isCounted } from "./condition.js";
import { byId, say } from "./elements.js";
import { acceptReceipts } from "./receipt.js";
import { drawTrends } from "./trends.js";
import { drawValidators } from "./validators.js";

const pollMs = 1000;
const patienceMs = 4000;
const maxBlocks = 3000;
const maxSamples = 600;

async function get(path, signal) {
  const response = await fetch(path, { signal });
  if (!response.ok) throw new Error(`${path}: ${response.status}`);
  return response.text();
}

/** view is all that the page knows. Its blocks and samples are oldest first. */
const view = { network: undefined, overview: undefined, final: [], samples: [] };

async function meetNetwork() {
  const text = await get("genesis.json");
  const { name, parameters, validators } = JSON.parse(text);
  const table = validators.map((each, index) => ({ index, name: each.name, stake: BigInt(each.stake) }));
  view.network = { parameters, validators: table, total: table.reduce((sum, each) => sum + each.stake, 0n) };
  say("network", name);
  acceptReceipts(text);
}

async function poll() {
  if (!view.network) await meetNetwork();
  const overview = JSON.parse(await get(`overview.json?after=${view.final.at(-1)?.height ?? 0}`, AbortSignal.timeout(patienceMs)));
  // Another network has taken this address, as a new devnet does.
  if (view.overview && view.overview.chain_id !== overview.chain_id) location.reload();
  view.overview = overview;
  view.final = [...view.final, ...(overview.final ?? [])].slice(-maxBlocks);
  if (isCounted(view)) {
    view.samples = [...view.samples, { at: overview.now_ms, stake: overview.stake_present }].slice(-maxSamples);
  }
}

function draw() {
  const { overview, network } = view;
  const role = `${overview.relay ? "relay" : "leaf"}, ${overview.voting ? "voting" : "not voting"}`;
  say("viewpoint", overview.observer_of
    ? `as checked by member ${overview.observer_of}'s observer`
    : `as seen by ${network.validators[overview.validator].name} (${role})`);
  say("chain", overview.chain_id.slice(0, 16));
  byId("chain").title = overview.chain_id;
  for (const part of [drawCondition, drawStake, drawTrends, drawBlocks, drawValidators]) part(view);
}

for (;;) {
  await poll().then(draw, drawUnreachable);
  await new Promise((resolve) => setTimeout(resolve, pollMs));
}
