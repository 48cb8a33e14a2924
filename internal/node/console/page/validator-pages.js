// The table of validators, and one validator's presence, version and proposals.

import { blockLink, card, count, facts, html, note, percent, stakeShare, table, utc, validatorLink } from "./elements.js";
import { ask } from "./node.js";
import { stateOf } from "./validators.js";

const roleOf = ({ stake, relay, convicted }) => (convicted ? "convicted" : stake === 0n ? "retired, or without stake" : relay ? "relay" : "leaf");

function presenceOf(view) {
  const state = stateOf(view);
  return ({ index, stake }) => (stake === 0n ? "–" : html("span", { class: state(index) }, state(index)));
}

export const describeRestart = ({ id, time_ms, base, trust }) => `The network was restarted on ${utc(time_ms)}, from height ${count(base)}. ${trust} The restart’s id is ${id}.`;

const clearances = { CLEARANCE_BARRED: "not approved: vouches for nothing", CLEARANCE_ON_TRIAL: "on trial", CLEARANCE_APPROVED: "approved", CLEARANCE_UNLISTED: "counts as approved" };

const askForBuilds = async (view) => (view.unreachable ? { in_use: [], canaries: [] } : ask("builds.json"));

function buildsCard({ network }, { in_use, canaries }) {
  if (in_use.length === 0) return card("Builds", note("Only a relay’s ledger node knows who runs what."));
  const links = (indexes) => html("div", { class: "names" }, ...indexes.filter((index) => index < network.validators.length).map((index) => validatorLink(network, index)));
  const rows = in_use.map((use) => [use.name || "unknown", clearances[use.clearance] ?? "–", stakeShare(BigInt(use.stake), network.total), links(use.validators)]);
  return card("Builds", table(["Build", "Standing", "#Share", "Relays"], rows), facts([["Canaries", canaries.length ? links(canaries) : "None"]]),
    note("Each relay’s build is the one that it named when it last linked to this node."));
}

function buildOf({ in_use, canaries }, index) {
  const use = in_use.find((each) => each.name && each.validators.includes(index));
  return `${use ? `${use.name}, ${clearances[use.clearance]}` : "Unknown"}.${canaries.includes(index) ? " It is a canary." : ""}`;
}

export async function validatorsPage(view) {
  const { network } = view;
  const builds = await askForBuilds(view);
  const presence = presenceOf(view);
  const rows = network.validators.toSorted((a, b) => Number(b.stake - a.stake)).map((each) =>
    [validatorLink(network, each.index), roleOf(each), presence(each), count(each.stake), stakeShare(each.stake, network.total)]);
  return [
    html("h2", {}, "Validators"),
    card(`Epoch ${network.epoch}, protocol version ${network.version}`, table(["Validator", "Role", "Presence", "#Stake", "#Share"], rows),
      note(view.unreachable ? "This node is not answering." : "Presence is as of the last count that this node has.")),
    buildsCard(view, builds),
    ...(network.restarts ? [card("Restarts", ...network.restarts.map((each) => html("p", {}, describeRestart(each))))] : []),
  ];
}

function rollCalls(calls) {
  if (calls.length === 0) return card("Presence", note("This node has no roll calls to show. A relay has."));
  const answered = calls.filter((call) => call.present).length;
  const mark = ({ height, at_ms, present }) =>
    html("a", { href: `#/block/${height}`, tabindex: -1, class: present ? "present" : "absent", title: `${utc(at_ms)}: ${present ? "present" : "absent"}` });
  return card("Presence",
    html("p", { class: "figure small" }, html("strong", {}, percent(answered / calls.length, 0)), `of the last ${count(calls.length)} roll calls`),
    html("div", { class: "strip", "aria-hidden": "true" }, ...calls.map(mark)),
    note(`From ${utc(calls[0].at_ms)} until ${utc(calls.at(-1).at_ms)}, which is the last that this node has. Brown marks a roll call that it didn’t answer in time.`));
}

export async function validatorPage(view, index) {
  const { network, final } = view;
  const seen = view.unreachable ? {} : await ask(`validator.json?${new URLSearchParams({ index })}`);
  const validator = network.validators[Number(index)];
  const proposed = final.filter((block) => block.proposer === validator.index).reverse();
  return [
    html("h2", {}, validator.name),
    card("Validator", facts([
      ["Index", String(validator.index)], ["Role", roleOf(validator)],
      ["Stake", `${count(validator.stake)}, which is ${stakeShare(validator.stake, network.total)}`],
      ["Presence", presenceOf(view)(validator)],
      ...(validator.relay ? [["Build", buildOf(await askForBuilds(view), validator.index)]] : []),
      ["Version", seen.version
        ? `It says that it supports protocol version ${seen.version}. The chain runs version ${network.version}.`
        : `Unknown: this node ${view.unreachable ? "is not answering" : "has had no link to it"}.`],
    ])),
    rollCalls(seen.roll_calls ?? []),
    card("Recent blocks that it proposed", proposed.length
      ? html("div", { class: "names" }, ...proposed.map((block) => blockLink(block.height)))
      : note(validator.relay ? `None of the last ${count(final.length)}.` : "Only relays propose.")),
  ];
}
