// The two answers that come first: is it confirming, and how much stake is there?

import { closes, decidedBy } from "./blocks.js";
import { ago, byId, count, membersOf, percent, say, sentence, shareOf, utc } from "./elements.js";

const verdicts = { healthy: "Healthy", at_risk: "Confirming, with little to spare", emergency: "Emergency mode", stalled: "Stalled", catching_up: "Catching up", silent: "Its validator is silent", repairing: "Repairing the archive", retired: "Retired", wrong_clock: "Wrong clock", unapproved_build: "Unapproved build", unreachable: "Node unreachable" };
const recentBlocks = 30;
const namedAbsent = 5;

function announce(condition, reason, absent = "") {
  document.body.dataset.condition = condition;
  document.title = `${verdicts[condition]} · Tidewater`;
  say("verdict", verdicts[condition]);
  say("reason", condition === "healthy" ? reason : `${reason} ${absent}`.trim());
  say("trouble", `${verdicts[condition]}. ${reason} ${absent}`.trim());
  byId("trouble").hidden = !byId("overview").hidden || condition === "healthy";
}

/** heard is the node's last answer, when it came by this machine's clock, and when its newest block became final by its own. */
let heard;

/** nowAtNode goes on while the node is silent, so that its last figures grow old. */
export const nowAtNode = () => heard.overview.now_ms + Date.now() - heard.atMs;

const sinceLastFinal = () => (heard.finalAtMs ? ago(nowAtNode() - heard.finalAtMs) : "–");

export function drawUnreachable() {
  const age = heard ? ` It last answered ${ago(Date.now() - heard.atMs)}.` : "";
  announce("unreachable", `This node is not answering, so what is shown is old.${age} The network may be fine: any other validator has a console too.`);
  if (!heard) return;
  say("last-final", sinceLastFinal());
  say("clock-lag", "not known");
}

function explain({ overview, final, network }) {
  const reason = sentence(overview.reason);
  const since = heard.finalAtMs ? ` The last block became final ${sinceLastFinal()}.` : "";
  if (overview.condition === "stalled") return `${reason}${since} Nothing final is lost, and the chain resumes by itself.`;
  if (overview.condition !== "healthy" || reason) return reason;
  const recent = final.filter((block) => !closes(block)).slice(-recentBlocks);
  if (recent.length === 0) return "Waiting for a block to become final.";
  const hard = recent.filter((block) => decidedBy(network, block.iteration)).length;
  return `Blocks are becoming final. ${hard || "None"} of the last ${recent.length} blocks of transfers needed emergency mode.`;
}

/** whoIsAbsent names the largest of the validators that missed the last roll call. */
function whoIsAbsent(view) {
  const { network, overview: { presence } } = view;
  const isPresent = membersOf(presence.validators);
  const absent = network.validators.filter(({ index, stake }) => stake > 0n && !isPresent(index)).toSorted((a, b) => Number(b.stake - a.stake));
  if (!presence.roll_call || !isCounted(view) || absent.length === 0) return "";
  const more = absent.length > namedAbsent ? ` and ${count(absent.length - namedAbsent)} more` : "";
  return `Absent: ${absent.slice(0, namedAbsent).map(({ name }) => name).join(", ")}${more}.`;
}

function drawProposal({ overview: { proposal }, network, final }) {
  byId("proposal").hidden = !proposal;
  if (!proposal) return;
  const share = (stake) => percent(shareOf(stake ?? 0, proposal.stake_total));
  const what = proposal.version === network.version ? "A change" : `Protocol version ${proposal.version}`;
  const when = proposal.earliest_height ? `, and no sooner than height ${count(proposal.earliest_height)}` : "";
  const isDue = BigInt(proposal.stake_ready ?? 0) >= BigInt(proposal.stake_needed ?? 0) && !(proposal.earliest_height > final.at(-1)?.height);
  const rest = isDue ? " That is enough, but it also waits for the new table’s relays. If it stays so, see that each runs, with an approved build." : "";
  say("proposal", `${what} is proposed as epoch ${proposal.epoch}. ${share(proposal.stake_ready)} of its stake is ready. It starts at ${share(proposal.stake_needed)}${when}.${rest}`);
}

function drawClock({ current, settlement_clock: clock }) {
  const known = current && clock?.time;
  say("clock-time", known ? utc(clock.time).slice("2027-01-04 ".length) : "–");
  say("clock-lag", !known ? "" : clock.stopped ? "stopped" : clock.behind || clock.lag_ms ? `${((clock.lag_ms ?? 0) / 1000).toFixed(1)} s behind` : "up to date");
  byId("clock-lag").className = known && (clock.behind || clock.stopped) ? "note problem" : "note";
}

export function drawCondition(view) {
  const { overview } = view;
  const final = overview.current && view.final.at(-1);
  if (heard?.overview !== overview) heard = { overview, atMs: Date.now(), finalAtMs: final?.final_at_ms };
  // The count of stake can fall a moment before the node's condition does.
  const isAtRisk = overview.low_on_stake || (overview.relay && quorumMargin(view).quorum === "no");
  const condition = overview.validator_silent ? "silent" : overview.condition;
  announce(condition === "healthy" && isAtRisk ? "at_risk" : condition, explain(view), whoIsAbsent(view));
  drawProposal(view);
  drawClock(overview);
  const attested = Math.max(0, ...(overview.attested ?? []).map((block) => block.height));
  say("final-height", final ? count(final.height) : "–");
  say("attested-height", attested ? count(attested) : "–");
  say("last-final", sinceLastFinal());
}

/** quorumMargin compares in integers, since a single unit of stake can decide. */
function quorumMargin({ overview }) {
  const [present, total] = [overview.stake_present, overview.stake_total].map(BigInt);
  const gap = percent(Math.abs(shareOf(present, total) - 2 / 3));
  if (overview.condition === "retired") return { quorum: "unknown", margin: "this node no longer counts it" };
  if (present === 0n) return { quorum: "unknown", margin: overview.relay ? "no roll call yet" : "no final block yet" };
  if (overview.condition === "catching_up") return { quorum: "unknown", margin: "when this node last knew" };
  if (3n * present <= 2n * total) return { quorum: "no", margin: `a quorum needs over ${gap} more` };
  if (overview.condition === "stalled") return { quorum: "unknown", margin: "before the stall; not counted since" };
  return { quorum: "yes", margin: `${overview.relay ? "" : "at least "}${gap} of stake above the two-thirds line` };
}

/** isCounted is false while the node's count of the stake present is missing or outdated. */
export const isCounted = (view) => quorumMargin(view).quorum !== "unknown";

export function drawStake(view) {
  const { overview } = view;
  const share = shareOf(overview.stake_present, overview.stake_total);
  const { quorum, margin } = quorumMargin(view);
  byId("stake").dataset.quorum = quorum === "yes" && overview.low_on_stake ? "barely" : quorum;
  byId("stake-fill").style.width = percent(share, 2);
  // A leaf gets no roll call, and a certificate may leave out anyone beyond its quorum.
  say("stake-share", share ? `${overview.relay ? "" : "≥ "}${percent(share)}` : "–");
  say("stake-margin", margin);
  say("stake-source", !share ? "" : overview.relay ? `roll call at height ${count(overview.presence.height)}` : "signers of its newest certificates");
}
