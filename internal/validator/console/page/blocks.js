// The newest blocks, each either attested or final.

import { byId, count, html, keepsLedger } from "./elements.js";

const maxRows = 100;
const waveLength = 1024;

/** closes is true of a closing block, which only repeats its parent's iteration. */
export const closes = (block) => block.height % 2 === 0;

/** decidedBy names an iteration that is not one of a height's first, sequential ones. */
export function decidedBy({ parameters }, iteration) {
  if (iteration % waveLength === waveLength - 1) return "emergency block";
  return iteration >= parameters.sequential_iterations ? "emergency" : "";
}

function row({ network, overview }, block, stage) {
  const notes = [closes(block) ? "closing block" : decidedBy(network, block.iteration), block.replaced && `replaced ${block.replaced.join(", ")}`];
  return html("tr", { "data-stage": stage },
    html("td", {}, count(block.height)),
    html("td", {}, html("span", { class: `stage ${stage}` }, stage)),
    html("td", {}, `${block.iteration} `, html("small", { class: closes(block) && !block.replaced ? "routine" : "" }, notes.filter(Boolean).join("; "))),
    // Until a block is final it has no outcomes to count, a closing block never has any, and a leaf sees none.
    html("td", { class: "number" }, stage === "final" && !closes(block) && keepsLedger(overview) ? count(block.outcomes) : "–"),
    html("td", { class: "number" }, html("code", { title: block.hash }, block.hash.slice(0, 8))));
}

export function drawBlocks(view) {
  const { overview, final } = view;
  const attested = (overview.attested ?? []).toSorted((a, b) => b.height - a.height || a.iteration - b.iteration);
  byId("block-rows").replaceChildren(
    ...attested.map((block) => row(view, block, "attested")),
    ...final.slice(-maxRows).reverse().map((block) => row(view, block, "final")));
}
