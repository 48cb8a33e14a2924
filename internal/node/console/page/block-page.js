// One final block: its header, the iterations of its height, and who signed for it.

import { closes, decidedBy, stageBadge } from "./blocks.js";
import { blockLink, card, count, facts, html, keepsLedger, membersOf, note, percent, shareOf, table, utc, validatorLink } from "./elements.js";
import { ask } from "./node.js";

export const certificateNames = { validate: "Committee", request: "Requested by", execute: "Executed by", seal: "Sealed by", attest: "Attested by" };

function summary({ network, overview }, block) {
  const { seen } = block;
  const kind = closes(block)
    ? ["Closing block: it records what executing block ", blockLink(block.height - 1), " did"]
    : decidedBy(network, block.iteration) === "emergency block" ? "Emergency block: it is empty, and has no proposer" : "Block of transfers";
  return card("Block", facts([
    ["Kind", kind], ["Hash", html("code", {}, block.hash)], ["Parent", html("code", {}, block.parent)], ["Time", utc(block.time_ms)],
    ["Iteration", String(block.iteration)],
    ["Proposer", block.proposer !== undefined && validatorLink(network, block.proposer)],
    ["Voted on by", block.joint ? `the table of epoch ${block.epoch} and the one before it, jointly` : `the table of epoch ${block.epoch}`],
    ["Batches", block.proposer !== undefined && block.batches !== undefined && count(block.batches)],
    ["Instructions ended", seen && (!closes(block) || seen.settled + seen.refused > 0) && keepsLedger(overview) && `${count(seen.settled)} settled, ${count(seen.refused)} refused`],
    ["Longest wait", seen?.longest_wait_ms > 0 && `${(seen.longest_wait_ms / 1000).toFixed(1)} s at this node`],
  ]));
}

/** iterations lists the sequential ones up to the winner, any that was replaced, and the winner. */
function iterations({ network }, block) {
  const replaced = block.seen?.replaced ?? [];
  const passed = block.sequential.map((_, iteration) => iteration).filter((iteration) => iteration < block.iteration);
  const rows = [...new Set([...passed, block.iteration, ...replaced])].sort((a, b) => a - b).map((iteration) => {
    const won = iteration === block.iteration;
    const proposer = won ? block.proposer : block.sequential[iteration];
    const mode = { "": "sequential", emergency: "emergency mode" }[decidedBy(network, iteration)] ?? "emergency block";
    const result = won ? stageBadge("final") : replaced.includes(iteration) ? "attested, then replaced" : "gave no final block";
    return [String(iteration), mode, proposer === undefined ? "–" : validatorLink(network, proposer), result];
  });
  return card("Iterations", table(["Iteration", "Mode", "Proposer", "Result"], rows),
    note("The lowest iteration to succeed wins. Emergency mode draws its proposers in secret, so only its winner is known."));
}

function signers({ network }, block, { kind, height, signers, held, total }) {
  const signed = membersOf(signers);
  const names = network.validators.filter(({ index }) => signed(index)).toSorted((a, b) => Number(b.stake - a.stake));
  const weight = `${percent(shareOf(held, total))} of ${kind === "validate" ? "its votes" : "stake"}`;
  const where = height === block.height ? "" : `, at height ${count(height)}`;
  return html("details", { open: "" },
    html("summary", {}, html("strong", {}, certificateNames[kind]), ` ${count(names.length)} validators with ${weight}${where}`),
    html("div", { class: "names" }, ...names.map(({ index }) => validatorLink(network, index))));
}

export async function blockPage(view, query) {
  const block = await ask(`block.json?${new URLSearchParams(query)}`);
  const neighbour = (step, text) => html("a", { href: `#/block/${block.height + step}` }, text);
  return [
    html("h2", {}, `Height ${count(block.height)}`, stageBadge("final"), html("nav", {}, block.height > 1 ? neighbour(-1, "← Previous") : "", neighbour(1, "Next →"))),
    summary(view, block),
    closes(block) ? "" : iterations(view, block),
    card("Signers", ...block.certificates.map((certificate) => signers(view, block, certificate)),
      note("A certificate closes as soon as it has enough votes, so a validator that is missing here may only have been slower.")),
  ];
}
