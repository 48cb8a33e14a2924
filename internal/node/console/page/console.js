// Polls the node, and has each part of the page draw what is known.

import { drawBlocks } from "./blocks.js";
import { drawCondition, drawStake, drawUnreachable, isCounted } from "./condition.js";
import { byId, say, shareOf } from "./elements.js";
import { ask, askForText } from "./node.js";
import { isOverview, refreshPage, startPages } from "./pages.js";
import { acceptReceipts, checkAgain } from "./receipt.js";
import { drawTrends } from "./trends.js";
import { describeRestart } from "./validator-pages.js";
import { drawValidators } from "./validators.js";
import { calendarOf } from "./verifier.js";

const pollMs = 1000;
const maxBlocks = 3000;
const maxSamples = 600;
/** The first page tells of a restart for a week. */
const restartNewsMs = 7 * 24 * 3_600_000;

/** view is all that the page knows. Its blocks and samples are oldest first. */
const view = { network: undefined, overview: undefined, unreachable: false, final: [], samples: [] };

async function readTable() {
  const table = await ask("table.json");
  const validators = table.validators.map((each, index) => ({ ...each, index, stake: BigInt(each.stake) }));
  const restart = table.restarts?.at(-1);
  if (view.network && view.network.restarts?.at(-1).id !== restart?.id) location.reload(); // The blocks on show may have been given up.
  byId("restart").hidden = !(restart?.time_ms > Date.now() - restartNewsMs);
  say("restart", restart ? describeRestart(restart) : "");
  view.network = { ...table, validators, total: validators.reduce((sum, each) => sum + each.stake, 0n) };
  say("network", table.name);
}

async function poll() {
  const overview = await ask(`overview.json?after=${view.final.at(-1)?.height ?? 0}`);
  const genesis = !view.network && await askForText("genesis.json");
  if (view.network?.epoch !== overview.epoch) await readTable();
  if (genesis) acceptReceipts(Object.assign(view, { calendar: calendarOf(genesis) }), genesis);
  // Another network has taken this address, as a new devnet does.
  if (view.overview && view.overview.chain_id !== overview.chain_id) location.reload();
  view.overview = overview;
  view.final = [...view.final, ...(overview.final ?? [])].slice(-maxBlocks);
  if (isCounted(view)) {
    view.samples = [...view.samples, { at: overview.now_ms, share: shareOf(overview.stake_present, overview.stake_total) }].slice(-maxSamples);
  }
}

function draw() {
  const { overview, network } = view;
  const role = `${overview.relay ? "relay" : "leaf"}, ${overview.voting ? "voting" : "not voting"}`;
  say("viewpoint", overview.observer_of
    ? `as checked by member ${overview.observer_of}'s observer`
    : `as seen by ${network.validators[overview.validator]?.name ?? "a newcomer"} (${role})`);
  say("chain", overview.chain_id.slice(0, 16));
  say("release", overview.release);
  byId("chain").title = overview.chain_id;
  if (view.unreachable) drawUnreachable();
  else drawCondition(view);
  if (isOverview()) for (const part of [drawStake, drawTrends, drawBlocks, drawValidators]) part(view);
}

for (let started = false; ; ) {
  const wasUnreachable = view.unreachable;
  view.unreachable = await poll().then(() => false, () => true);
  if (view.unreachable !== wasUnreachable) void checkAgain();
  queueMicrotask(view.overview ? draw : drawUnreachable); // A fault in drawing must not end the polling.
  if (started) await refreshPage(view);
  else if (view.overview) startPages(view, draw);
  started = Boolean(view.overview);
  await new Promise((resolve) => setTimeout(resolve, pollMs));
}
