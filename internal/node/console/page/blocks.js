// The newest blocks, each either attested or final.

import { blockLink, byId, count, html, keepsLedger, redraw, validatorLink } from "./elements.js";

const maxRows = 100;
const waveLength = 1024;

/** closes is true of a closing block, which only repeats its parent's iteration. */
export const closes = (block) => block.height % 2 === 0;

/** decidedBy names an iteration that is not one of a height's first, sequential ones. */
export function decidedBy({ parameters }, iteration) {
  if (iteration % waveLength === waveLength - 1) return "emergency block";
  return iteration >= parameters.sequential_iterations ? "emergency" : "";
}

export const stageBadge = (stage) => html("span", { class: `stage ${stage}` }, stage);

function row({ network, overview }, block, stage) {
  const notes = [closes(block) ? "closing block" : decidedBy(network, block.iteration), block.replaced && `replaced ${block.replaced.join(", ")}`];
  const final = stage === "final";
  // Until a block is final it has no outcomes to count, a closing block seldom has any, and a leaf sees none.
  const outcomes = (number) => html("td", { class: "number" }, final && (!closes(block) || block.settled + block.refused > 0) && keepsLedger(overview) ? count(number) : "–");
  // The search finds each of these too, so the keyboard need not pass a hundred links on its way to the next card.
  const skipped = (link) => Object.assign(link, { tabIndex: -1 });
  return html("tr", { "data-stage": stage },
    html("td", {}, final ? skipped(blockLink(block.height)) : count(block.height)),
    html("td", {}, stageBadge(stage)),
    html("td", {}, `${block.iteration} `, html("small", { class: closes(block) && !block.replaced ? "routine" : "" }, notes.filter(Boolean).join("; "))),
    html("td", {}, block.proposer === undefined ? "–" : skipped(validatorLink(network, block.proposer))),
    outcomes(block.settled), outcomes(block.refused),
    html("td", { class: "number" }, html("code", { title: block.hash }, block.hash.slice(0, 8))));
}

const aimingMs = 2000;
let pointedAt = -Infinity;
byId("block-rows").onpointermove = () => (pointedAt = performance.now());

export function drawBlocks(view) {
  const { overview, final } = view;
  // Rows that moved under the pointer would lead to the wrong block.
  if (performance.now() < pointedAt + aimingMs) return;
  const attested = (overview.attested ?? []).toSorted((a, b) => b.height - a.height || a.iteration - b.iteration);
  redraw(byId("block-rows"), [
    ...attested.map((block) => row(view, block, "attested")),
    ...final.slice(-maxRows).reverse().map((block) => row(view, block, "final")),
  ]);
}
