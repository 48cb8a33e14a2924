// A member's own view: its positions, its trades that have not ended, and what has become of a ref.

import { ago, amount, blockLink, card, count, go, html, keepsLedger, note, sentence, table, utc, whyNoLedger } from "./elements.js";
import { firm, learnNames } from "./members.js";
import { NoAnswer, call } from "./node.js";
import { verdictOn } from "./receipt.js";

const rowsAtOnce = 500;

/** How many rows each list shows. */
let maxRows = rowsAtOnce;

/** The token stays in this page's memory, and goes only to the node that it was made for. */
let token = "";

/** memberOf reads the first of a token's claims. */
function memberOf(token) {
  const claims = Uint8Array.from(atob(token.replaceAll("-", "+").replaceAll("_", "/")), (letter) => letter.charCodeAt(0));
  return String(new DataView(claims.buffer).getBigUint64(0));
}

/** ifRefusal lets an outage end the drawing of the page, which is then tried again. */
function ifRefusal(error) {
  if (error instanceof NoAnswer) throw error;
  return error;
}

/** asOf says which block an answer is true of. That may be old, if the chain has stalled or this node is cut off. */
function asOf(height, timeMs) {
  const dated = Number(timeMs) ? `, which is dated ${utc(timeMs)}: ${ago(Date.now() - timeMs)} when this was read` : "";
  return ["As of final height ", blockLink(Number(height ?? 0)), `${dated}.`];
}

/** list reads pages until it has enough rows to show. */
async function list(method, field, request) {
  const listing = { rows: [] };
  for (let pageToken = ""; pageToken !== undefined && listing.rows.length <= maxRows; ) {
    const page = await call(method, token, { ...request, pageToken });
    Object.assign(listing, { height: page.height, timeMs: page.finalTimeMs, rows: listing.rows.concat(page[field] ?? []) });
    pageToken = page.nextPageToken || undefined;
  }
  return listing;
}

function showMore() {
  maxRows += rowsAtOnce;
  dispatchEvent(new CustomEvent("hashchange", { detail: { top: scrollY } }));
}

function listingCard(title, { rows, height, timeMs }, columns, toRow, command) {
  const button = Object.assign(html("button", {}, "Show more"), { onclick: showMore });
  const more = rows.length > maxRows ? [` These are the first ${count(maxRows)}: `, html("code", {}, command), " lists them all. ", button] : [];
  return card(title,
    rows.length ? table(columns, rows.slice(0, maxRows).map(toRow)) : html("p", {}, "None."),
    note(...asOf(height, timeMs), ...more));
}

/** positions takes an account by itself, or after the member's number as the commands do. */
async function positions(network, me, filter) {
  const account = filter.startsWith(`${me}/`) ? filter.slice(me.length + 1) : filter;
  const toRow = ({ account, asset, quantity }) => [account, asset, amount(network, quantity, asset)];
  return listingCard("Positions", await list("ListPositions", "positions", { account }), ["Account", "Asset", "#Quantity"], toRow, "tidewater positions");
}

/** pledged gives no card if nothing is pledged to the member, or its key may read only some accounts. */
async function pledged(network) {
  const listing = await list("ListPositions", "positions", { pledged: true }).catch((error) => ({ rows: ifRefusal(error) && [] }));
  const toRow = ({ owner, account, asset, quantity }) => [firm(owner ?? "0"), account, asset, amount(network, quantity, asset)];
  return listing.rows.length ? [listingCard("Pledged to you", listing, ["Owner", "Account", "Asset", "#Quantity"], toRow, "tidewater positions --pledged")] : [];
}

/** frozen gives no card if no bond is frozen, nor any account that the key reads. */
async function frozen() {
  const listing = await list("ListPositions", "positions", { frozen: true }).catch((error) => ({ rows: ifRefusal(error) && [] }));
  const toRow = ({ owner, account, asset }) => (asset ? ["Bond", asset] : ["Account", `${account}, of ${firm(owner ?? "0")}`]);
  return listing.rows.length ? [listingCard("Frozen: trades in these wait, whatever the forecast says", listing, ["What", "Which"], toRow, "tidewater frozen")] : [];
}

/** forecast gives no cards if nothing is due, or the key may read only some accounts. */
async function forecast(network) {
  const page = await call("GetForecast", token, { days: 5 }).catch((error) => (error instanceof NoAnswer ? {} : undefined));
  if (!page) return [];
  if (!page.today) return [card("Cash forecast", html("p", {}, "This node has given none in time. Ask ", html("code", {}, "tidewater forecast"), "."))];
  const listing = (rows) => ({ rows, height: page.height, timeMs: page.finalTimeMs });
  const cash = (units, currency) => (units < 0 ? `-${amount(network, -BigInt(units), currency)}` : amount(network, units, currency));
  const toDay = (day) => {
    const net = (kind) => BigInt(day[`${kind}In`]) - BigInt(day[`${kind}Out`]);
    const figures = [day.opening, net("trades"), net("payouts"), day.swept, day.closing].map((units) => cash(units, day.currency));
    const shortfall = day.shortfall > 0 ? html("strong", { class: "problem" }, cash(day.shortfall, day.currency)) : "none";
    return [day.account, day.currency, day.date, ...figures, shortfall, cash(net("pending"), day.currency)];
  };
  const toPayout = (p) => [p.isin, p.kind, `${cash(p.amount, p.currency)} ${p.currency} for every ${count(BigInt(p.per))}`, p.recordDate || "at once", p.paymentDate, p.step,
    count(BigInt(p.yourQuantity)), cash(p.yourAmount, p.currency)];
  return [
    page.days?.length && listingCard("Cash forecast, for today and five business days", listing(page.days),
      ["Account", "Currency", "Date", "#Opening", "#Trades", "#Payouts", "#Swept", "#Closing", "#Shortfall", "#Pending"], toDay, "tidewater forecast"),
    page.payouts?.length && listingCard("Announced payouts", listing(page.payouts), ["Bond", "Kind", "Rate", "Record date", "Payment date", "Step", "#Your quantity", "#You get"], toPayout, "tidewater payouts"),
  ].filter(Boolean);
}

/** whyOpen says in words what a trade waits for, and from whom. */
function whyOpen({ step, fields, closing, heldBy, cancellationRequestedBy }, me) {
  const who = (member) => (member === me ? "you" : firm(member));
  // A pledge's sides go by its sender, and not by its accounts.
  const [first, second] = { PLEDGE: [fields.sender, fields.subject], END_PLEDGE: [fields.sender, fields.from_member] }[fields.kind] ?? [fields.from_member, fields.to_member];
  const sides = (which) => ({ SIDES_FROM: who(first), SIDES_TO: who(second), SIDES_BOTH: "both sides" })[which];
  const [seller, buyer] = closing ? [fields.to_member, fields.from_member] : [fields.from_member, fields.to_member];
  const payer = fields.isin && !["CLAIM", "COUPON", "REPAY"].includes(fields.kind) ? buyer : seller;
  const other = fields.sender === fields.from_member ? fields.to_member : fields.from_member;
  const reasons = {
    unmatched: `Unmatched: not yet instructed by ${who(other)}`,
    "awaiting date": "Not yet due",
    "on hold": "On hold",
    "awaiting securities": `Awaiting securities from ${who(seller)}`,
    "awaiting cash": `Awaiting cash from ${who(payer)}`,
    "failing for lack of securities": `Failing: ${who(seller)} lacked the securities at the cut-off`,
    "failing for lack of cash": `Failing: ${who(payer)} lacked the cash at the cut-off`,
    "awaiting a linked trade": `Awaiting ${[fields.with, fields.after].filter(Boolean).join(" and ") || "a linked trade"}`,
    locked: fields.agent && `Locked: awaiting its agent, ${who(fields.agent)}`,
    "being paid": fields.agent && `Being paid by its agent, ${who(fields.agent)}`,
    standing: "Sweeps at each cut-off",
    failing: "Failing: it waits for the next business day, or for an obstacle to pass",
  };
  return [closing && "Closing leg", reasons[step] ?? step, sides(heldBy) && `held by ${sides(heldBy)}`,
    sides(cancellationRequestedBy) && `cancellation requested by ${sides(cancellationRequestedBy)}`].filter(Boolean).join("; ");
}

export const addressOfRef = (ref) => `#/ref/${encodeURIComponent(ref)}`;

const matchingTerms = {
  from_account: "delivering account", to_account: "receiving account", isin: "bond", quantity: "quantity", currency: "currency", amount: "amount",
  trade_date: "trade date", due: "settlement date", closing_due: "closing date", closing_amount: "closing amount",
  outside_currency: "outside payment", outside_amount: "outside payment", agent: "outside payment", deliver_hash: "outside payment", return_hash: "outside payment",
};

/** nearMiss names the other side that differs from an unmatched one in the fewest terms, if that is one or two. */
function nearMiss({ step, fields: ours }, all) {
  const isOtherSide = (other) => other.step === step && other.fields.kind[0] !== ours.kind[0] && ["from_member", "to_member"].every((name) => other.fields[name] === ours[name]);
  const differences = (theirs) => [
    ...new Set(Object.keys(matchingTerms).filter((name) => ours[name] !== theirs[name]).map((name) => matchingTerms[name])),
    ...["common_ref", "from_client", "to_client"].filter((name) => ours[name] && theirs[name] && ours[name] !== theirs[name]).map((name) => name.replace("_", " ")),
  ];
  const misses = step === "unmatched" ? all.filter(isOtherSide).map(({ fields }) => ({ ref: fields.ref, differs: differences(fields) })) : [];
  const [nearest] = misses.filter(({ differs }) => [1, 2].includes(differs.length)).sort((a, b) => a.differs.length - b.differs.length);
  return nearest && `It nearly matches ${nearest.ref}, which has another ${nearest.differs.join(" and ")}`;
}

/** when gives a business date for the start of one, and otherwise the time. */
const when = (calendar, ms) => (calendar.dateAt(BigInt(ms - 1)) !== calendar.dateAt(BigInt(ms)) ? calendar.dateAt(BigInt(ms)) : utc(ms));

/** asItSettles gives the fields of a trade's present leg, with the amount that settles. */
function asItSettles({ fields, closing, sellersAmount }) {
  if (!closing) return sellersAmount > 0 ? { ...fields, amount: sellersAmount } : fields;
  const { from_member, from_account, to_member, to_account, closing_amount, closing_due, ...rest } = fields;
  return { ...rest, from_member: to_member, from_account: to_account, to_member: from_member, to_account: from_account, amount: closing_amount, due: closing_due };
}

function figuresOf(network, { kind, isin, quantity, currency, amount: units = 0, agent, outside_currency: outsideCurrency, outside_amount: outsideUnits }) {
  const [bonds, cash] = [isin && `${amount(network, quantity, isin)} ${isin}`, currency && `${amount(network, units, currency)} ${currency}`];
  if (agent) return [bonds, `${amount(network, outsideUnits, outsideCurrency)} ${outsideCurrency} outside the ledger, through ${firm(agent)}`];
  if (kind === "SWEEP") return [`all but ${cash}`];
  return ["COUPON", "REPAY"].includes(kind) ? [`${cash} for every ${bonds}`] : [bonds, units > 0 && cash];
}

function tradeRow({ network, calendar }, trade, me, all) {
  const leg = asItSettles(trade);
  const { ref, sender, kind, due, ...rest } = leg;
  const account = (member, id) => (member === me ? `your account ${id}` : `${firm(member)}, account ${id}`);
  const lines = (...texts) => texts.filter(Boolean).map((text) => html("div", {}, text));
  return [
    lines(sender === me ? html("a", { href: addressOfRef(ref) }, ref) : ref, `${kind}${sender === me ? "" : ` by ${firm(sender)}`}`),
    lines(rest.from_member && `from ${account(rest.from_member, rest.from_account)}`, rest.to_member && `to ${account(rest.to_member, rest.to_account)}`),
    lines(...figuresOf(network, leg),
      trade.settledQuantity > 0 && `${count(BigInt(trade.settledQuantity))} settled so far`),
    lines(rest.trade_date && `traded ${rest.trade_date}`, due && `due ${when(calendar, Date.parse(due))}`, rest.closing_due && `closes ${when(calendar, Date.parse(rest.closing_due))}`,
      trade.lapseMs >= Date.UTC(9999, 0) ? "never lapses" : `lapses ${utc(trade.lapseMs)}`),
    lines(whyOpen(trade, me), nearMiss(trade, all)),
  ];
}

/** rowOrExcuse keeps a trade that can't be shown from hiding the others, since any member can put one in the list. */
function rowOrExcuse(view, trade, me, all) {
  try {
    return tradeRow(view, trade, me, all);
  } catch (error) {
    reportError(error);
    return [trade.fields.ref, "", "", "", "This page can’t show it. Ask tidewater trades."];
  }
}

function openTrades(view, me, trades) {
  const columns = ["Ref", "Accounts", "Terms", "Dates", "Why it is open"];
  return listingCard("Open trades, in every account that your key reads", trades, columns, (trade) => rowOrExcuse(view, trade, me, trades.rows.slice(0, maxRows)), "tidewater trades");
}

function form(field, label, action) {
  const input = html("input", { name: "value", autocomplete: "off", spellcheck: "false", "aria-label": field.placeholder, ...field });
  const element = html("form", {}, input, html("button", {}, label));
  element.onsubmit = (event) => {
    event.preventDefault();
    action(input.value.trim());
  };
  return element;
}

/** showAgain draws the page afresh, although its address may be the same. */
function showAgain(account = "") {
  history.replaceState(null, "", `#/desk/${encodeURIComponent(account)}`);
  dispatchEvent(new Event("hashchange"));
}

function openWith(newToken) {
  [token, maxRows] = [newToken, rowsAtOnce];
  dispatchEvent(new Event("hashchange"));
}

function signIn(problem) {
  return [html("h2", {}, "Desk"), card("Open it with your token",
    html("p", {}, "A token is good at one node, for a limited time, and can only read. Make one with this node’s API address:"),
    html("code", {}, "tidewater token --key YOUR.key --node HOST:PORT"),
    form({ id: "token", type: "password", placeholder: "Token" }, "Open", openWith),
    html("p", { class: "problem", role: "alert" }, sentence(problem)),
    note("The page forgets the token when you close or reload it. Never paste a key here."))];
}

const findRef = (value) => form({ id: "ref", placeholder: "One of your refs", value }, "Find", (ref) => ref && go(addressOfRef(ref)));

function withoutReceipt(ref, { stage, forgottenHeight }) {
  if (ref.startsWith("~claim-")) return "This is a market claim’s ref. A node finds a claim only for its payer, and only while it is open, so it may be open or paid. Ask tidewater status, which reads your history.";
  if (stage === "STAGE_PENDING" || stage === "STAGE_ATTESTED") return "It is on its way, and has no outcome yet.";
  if (stage === "STAGE_FINAL" || stage === "STAGE_OPEN") return "The ref is used. Either your key may not read its instruction, or this node has pruned the receipt. Ask tidewater status.";
  return forgottenHeight > 0 ? "This node has no receipt for it, but has forgotten some. Ask tidewater status, which reads your history." : "This node knows no instruction of yours with this ref. A trade that you have only cosigned has its sender’s ref, and is not looked for here.";
}

/** refPage shows the newest receipt of one of the member's refs, once that has been verified. */
export async function refPage(view, ref) {
  if (!keepsLedger(view.overview)) throw new Error(`no validator is called “${ref}”, and it is neither a height nor a hash. If it is a ref: ${whyNoLedger(view.overview)}`);
  if (ref !== ref.normalize()) throw new Error("this ref is not in Unicode’s composed form, and in that it is another ref. Ask tidewater status, which shows both spellings");
  if (!token) return signIn(`to look for the ref “${ref}”, give your token`);
  const { statuses: [status] = [], message, finalHeight, finalTimeMs } = await call("GetStatus", token, { refs: [ref] }).catch(ifRefusal);
  if (!status) return signIn(message);
  const proof = status.receipt || status.stepReceipt;
  const found = proof ? await verdictOn(view, "this node’s answer", Uint8Array.from(atob(proof), (letter) => letter.charCodeAt(0))) : [html("p", {}, withoutReceipt(ref, status))];
  return [html("h2", {}, `Ref ${ref}`, html("nav", {}, findRef(ref))), card("Its newest receipt", ...found, status.stage === "STAGE_FINAL" ? "" : note(...asOf(finalHeight, finalTimeMs)))];
}

export async function deskPage(view, account) {
  const { network, overview } = view;
  if (!keepsLedger(overview)) throw new Error(whyNoLedger(overview));
  if (!token) return signIn("");
  try {
    const trades = await list("ListOpenTrades", "trades"); // The node checks the token before it is read here.
    const me = memberOf(token);
    await learnNames();
    const refusal = (error) => card("Positions", html("p", { class: "problem" }, sentence(ifRefusal(error).message)));
    const cards = [openTrades(view, me, trades), await positions(network, me, account).catch(refusal)];
    if (account) cards.reverse(); // What was asked for comes first.
    cards.unshift(...(await frozen()));
    cards.push(...(await pledged(network)), ...(await forecast(network)));
    const close = Object.assign(html("button", {}, "Close"), { onclick: () => openWith("") });
    return [
      html("h2", {}, firm(me).replace(/^member /, "Member "), html("nav", {}, findRef(""), form({ id: "account", placeholder: "One account’s positions", value: account }, "Refresh", showAgain), close)),
      ...cards,
    ];
  } catch (error) {
    return signIn(ifRefusal(error).message);
  }
}
