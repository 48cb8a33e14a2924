// Says in words what a verified file proves. All of it comes from the proof, and none from the file's own words.

import { certificateNames } from "./block-page.js";
import { amount, count, facts, html, note, percent, shareOf, table, utc } from "./elements.js";

const maxPositions = 50;

export const banner = (kind, title, detail) => html("p", { class: `banner ${kind}` }, html("strong", {}, title), detail);

/** What took effect and moved nothing has not "settled", in a desk's words. */
const effects = { CANCEL: "the trade is cancelled", HOLD: "put on hold", RELEASE: "released", MODIFY: "changed", APPROVE: "approved",
  AMEND: "the amendment is accepted", ADD_USER: "the user has these rights", REVOKE_USER: "the user is revoked", FREEZE: "frozen", THAW: "thawed" };

/** A sweep's ending doesn't say what it has moved. Only the refusals that it gets as it enters prove that it has moved nothing. */
const refusalsOnEntry = ["expired", "ref already used", "unknown member", "member suspended", "unknown account", "unknown currency", "limit reached",
  "the links contradict each other", "too many open instructions"];
const mayHaveSwept = ({ kind, outcome }) => kind === "SWEEP" && !refusalsOnEntry.includes(outcome);

function headline({ outcome, step, progress, file }) {
  if (outcome === "settled" && file.kind === "UNLOCK") {
    return banner("settled", `Verified: ${file.secret ? "unlocked" : "delivered unpaid"}`, "The trade’s own receipt says where its bonds have gone.");
  }
  if (outcome === "settled" && !file.quantity && !file.amount) return banner("settled", `Verified: ${effects[file.kind] ?? "done"}`, "It took effect, and moved nothing itself.");
  if (outcome === "settled" && progress?.closing) return banner("settled", "Verified: settled", "This is the repo’s closing leg. It is final, and can never be undone.");
  if (outcome === "settled") return banner("settled", "Verified: settled", "It is final, and can never be undone.");
  if (step === "repo opened") return banner("settled", "Verified: repo opened", "The opening leg is final. The closing leg was still to come.");
  if (progress?.closing && outcome) return banner("unsettled", `Verified: ${outcome}`, "The repo opened, and its closing leg will never settle.");
  if (step) return banner("unsettled", `Verified step: ${step}`, "This is not an ending. The instruction was still open.");
  if (file.kind === "VOID") return banner("unsettled", "Verified: void", "Nothing has settled under this ref, and nothing ever will.");
  // Only a receipt without a block of its own can be from before a migration.
  if (outcome === "expired" && (file.format.endsWith(" 1") || !file.block_hash)) {
    return banner("unsettled", "Verified: expired", "It came too late, and moved nothing. Under format 1, a copy with a later expiry could still settle.");
  }
  if (mayHaveSwept(file)) return banner("unsettled", `Verified: ${outcome}`, "The sweep moves nothing from now on. It may have moved cash at earlier cut-offs: tidewater export lists that.");
  if (progress?.total.quantity) return banner("unsettled", `Verified: ${outcome}`, "A part settled, and the rest never will.");
  return banner("unsettled", `Verified: ${outcome}`, "It did not settle, and never will.");
}

/** figures puts what moved first. It differs from the terms for a refusal, a part, a price within the tolerance, and a payout. */
function figures(network, { instruction: { terms }, progress, moved, step, outcome }) {
  const { securities, cash } = terms;
  const bonds = (quantity) => securities && quantity && `${count(quantity)} of ${securities.isin}`;
  const money = (units) => cash && units && `${amount(network, units, cash.currency)} ${cash.currency}`;
  const both = (movement) => [bonds(movement.quantity), money(movement.amount)].filter(Boolean).join(" for ");
  if (terms.kind === "TOTAL") return [["Total", outcome === "settled" && amount(network, progress ? progress.total.quantity + progress.total.amount : 0, terms.asset)]];
  if (!securities && !cash) return [];
  if (terms.kind === "SWEEP") return [["Moved this time", money(moved.amount) || "nothing"], ["Keeps", money(cash.amount) || "nothing"]];
  if (terms.kind === "CLAIM") return [["Moved", money(moved.amount) || "nothing"], ["Claimed", `${money(cash.amount)}, the coupon on ${bonds(securities.quantity)}`]];
  if (terms.kind === "INTEREST") return [["Moved", money(moved.amount) || "nothing"], ["For holding", bonds(securities.quantity)]];
  if ("record" in terms) {
    const rate = ["Rate", `${money(cash.amount)} for every ${bonds(securities.quantity)}`];
    if (outcome !== "settled") return [["Moved", step === "paying" && moved.amount ? `${money(moved.amount)} from the issuer, to be paid out` : "nothing"], rate];
    return [["Paid", `${money(progress?.total.amount) || "nothing"} on ${bonds(progress?.total.quantity) || "no bonds"}`], ["Returned", money(moved.amount)], rate];
  }
  const [now, inAll, instructed] = [moved, progress?.total ?? moved, { ...securities, ...cash, ...(progress?.closing && { amount: terms.schedule.closingAmount }) }].map(both);
  const { closingDue, closingAmount } = terms.schedule ?? {};
  return [["Leg", progress?.closing && "the closing leg"], ["Closes", closingDue && `${utc(closingDue)}, for ${money(closingAmount)}`],
    ["Moved", now || setAside[step ?? outcome] || "nothing"], ["In all", inAll !== now && inAll], ["Instructed", instructed !== now && instructed], ...outsidePayment(network, terms)];
}

const setAside = { locked: "nothing to the buyer: the bonds have gone to the seller’s account for locks", "returned to the seller": "the bonds back from the seller’s account for locks" };

const outsidePayment = (network, { lock, schedule }) => (lock
  ? [["Price, paid outside", `${amount(network, lock.amount, lock.currency)} ${lock.currency}`], ["Paid through", network.firm(String(lock.agent))], ["Common ref", schedule.commonRef]]
  : []);

const ifRetired = ({ isByRetiredTable }, advice) =>
  (isByRetiredTable ? html("p", { class: "problem" }, `The validators’ table that signed it has retired, so it is only as good as those old keys are secret. ${advice}`) : "");

function ifRestarted({ restart, mayLackRestart }) {
  const rests = restart ? `It rests on the restart ${restart}. Rely on it only if the operators have announced that id.` : "";
  if (mayLackRestart) return html("p", { class: "problem" }, `This node does not answer, so the page can’t tell whether a restart of the network has since undone it. ${rests}`);
  return rests && note(rests);
}

/** rights are a user's. In the file, a limit reads ASSET=EACH/DAILY, in the asset's smallest units. */
function rights(network, { kind, accounts, prefix, until, limits }) {
  const limit = (text) => text.replace(/^(.+)=(\d+)\/(\d+)$/, (_, asset, each, daily) => `${asset}: ${amount(network, each, asset)} at once, ${amount(network, daily, asset)} a day`);
  return kind === "ADD_USER" ? [["Accounts", accounts ?? "all"], ["Refs begin with", prefix], ["Until", until], ["Limits", limits?.split(" ").map(limit).join("; ")]] : [];
}

export function describeReceipt(network, receipt, signers = []) {
  const { file, block, progress } = receipt;
  const account = (member, number) => member && `${network.firm(member)}, account ${number}`;
  const [from, to] = progress?.closing ? ["to", "from"] : ["from", "to"]; // A repo's terms are those of its opening leg.
  return [headline(receipt), ifRetired(receipt, "A party to it can get a fresh proof with tidewater status."), ifRestarted(receipt), facts([
    ["Instruction", `${file.kind} “${file.ref}” by ${network.firm(file.sender)}`],
    ["From", account(file[`${from}_member`], file[`${from}_account`])],
    [["FREEZE", "THAW"].includes(file.kind) ? "Account" : "To", account(file[`${to}_member`], file[`${to}_account`])],
    ...figures(network, receipt),
    ["Settles with", file.with], ["Settles after", file.after], ["From’s cash account", file[`${from}_cash_account`]], ["To’s cash account", file[`${to}_cash_account`]],
    ["Target", file.target], ["Subject", file.subject && network.firm(file.subject)], ["Name", file.name], ["Asset", file.asset],
    ["Terms", file.minimum && [`in ${file.currency}`, file.maturity && `maturing ${file.maturity}`, `at least ${count(BigInt(file.minimum))}`, `in multiples of ${count(BigInt(file.multiple))}`].filter(Boolean).join(", ")],
    ["Bond", ["FREEZE", "THAW"].includes(file.kind) && file.isin],
    ["Role", file.role], ...rights(network, file),
    ["Amendment", file.amendment && "This page can’t put it in words: tidewater verify does."],
    ["Key", file.key],
    ...signers.map(({ deed, member, keyVersion, name }) => [deed, `${network.firm(member)}, ${name ? `by its user “${name}”` : `with version ${keyVersion} of its key`}`]),
    ["Holiday", file.date], ["Business date", file.business_date],
    ["Block", `height ${count(block.height)}, ${file.iteration ? `iteration ${file.iteration}` : "as a later block proves"}`],
    ["Time", utc(block.timeMs)],
    ["Counts as of", progress?.asOfMs < block.timeMs && utc(progress.asOfMs)],
    ...block.quorums.map(({ kind, signers, held, total }) => [
      certificateNames[kind],
      `${percent(shareOf(held, total))} of ${kind === "validate" ? "its votes" : "stake"}, ${count(signers)} validators`,
    ]),
  ])];
}

export function describeStatement(network, statement) {
  const { member, timeMs, positions } = statement;
  const rows = positions.slice(0, maxPositions).map(({ account, asset, quantity }) => [account, asset, amount(network, quantity, asset)]);
  return [
    banner("settled", "Verified: a statement", `It has all that ${network.firm(member)} held at ${utc(timeMs)}.`),
    ifRetired(statement, "Its member can have any past day proved afresh with tidewater statement."),
    ifRestarted(statement),
    table(["Account", "Asset", "#Quantity"], rows),
    positions.length > maxPositions ? note(`These are the first ${maxPositions} of ${count(positions.length)}.`) : "",
  ];
}
