// Builds the page's elements. Text is never parsed as markup, since others wrote some of it.

const fill = (node, attributes, children) => {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
};

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** keepsLedger is false at a validator's own port, which never sees an instruction. */
export const keepsLedger = (overview) => overview.keeps_ledger;

/** whyNoLedger says so, and where to turn. */
export const whyNoLedger = ({ relay }) => (relay
  ? "this is the port of a relay’s validator, which sees no instructions. Open the relay’s API address, or its ledger node’s port"
  : "this node is a leaf, and sees no instructions. Open the console of a relay, or of your own observer");

export const byId = (id) => document.getElementById(id);

/** say leaves unchanged text alone, so that it stays selected and isn't read aloud again. */
export function say(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

/** redraw leaves what is unchanged alone. Otherwise the link that had the focus gets it again. */
export function redraw(parent, children) {
  if (children.length === parent.children.length && children.every((child, i) => child.isEqualNode(parent.children[i]))) return;
  const focused = parent.querySelector("a:focus");
  // New rows come at the top, so count from the bottom.
  const twins = () => [...parent.querySelectorAll("a")].filter(({ href }) => href === focused?.href).reverse();
  const place = twins().indexOf(focused);
  parent.replaceChildren(...children);
  twins()[place]?.focus({ preventScroll: true });
}

export const count = (number) => number.toLocaleString("en-US");
export const percent = (share, digits = 1) => `${(100 * share).toFixed(digits)}%`;
export const shareOf = (part, total) => Number(part) / Number(total);
export const sentence = (text) => text && `${text[0].toUpperCase()}${text.slice(1)}.`;

/** amount shows minor units of a currency in its decimals. A bond has none. */
export function amount({ unusual_decimals }, units, asset) {
  const places = asset.length > 3 ? 0 : Number(Object.keys(unusual_decimals).find((each) => unusual_decimals[each].includes(asset)) ?? 2);
  const unit = 10n ** BigInt(places);
  return count(BigInt(units) / unit) + (places ? `.${String(BigInt(units) % unit).padStart(places, "0")}` : "");
}

/** stakeShare keeps a small validator's share from reading as zero. */
export function stakeShare(stake, total) {
  const share = shareOf(stake, total);
  return percent(share, share > 0 && share < 0.001 ? 4 : 1);
}

/** membersOf turns a bitmap of validators, in base64, into a test. */
export function membersOf(encoded) {
  const bitmap = atob(encoded ?? "");
  return (index) => Boolean((bitmap.charCodeAt(index >> 3) >> index % 8) & 1);
}

export const utc = (milliseconds) => new Date(Number(milliseconds)).toISOString().replace("T", " ").replace(/\.\d+Z/, " UTC");
export const blockLink = (height) => html("a", { href: `#/block/${height}` }, count(height));
export const validatorLink = ({ validators }, index) => html("a", { href: `#/validator/${index}` }, validators[index]?.name ?? `#${index}`);

export const card = (title, ...children) => html("section", { class: "card whole" }, html("div", { class: "heading" }, html("h3", {}, title)), ...children);
export const note = (...text) => html("p", { class: "note" }, ...text);

/** facts lists the pairs of a term and its value that have one. */
export const facts = (pairs) => html("dl", { class: "facts" },
  ...pairs.filter(([, value]) => value).flatMap(([term, value]) => [html("dt", {}, term), html("dd", {}, ...[value].flat())]));

/** table labels every cell, so that a narrow screen can stack a row instead of cutting it off. A column of numbers starts with "#". */
export function table(columns, rows) {
  const cell = (tag, column, content) =>
    html(tag, { class: column.startsWith("#") ? "number" : "", "data-label": column.replace("#", "") }, html("span", {}, ...[content].flat()));
  return html("table", { class: "listing" },
    html("thead", {}, html("tr", {}, ...columns.map((column) => cell("th", column, column.replace("#", ""))))),
    html("tbody", {}, ...rows.map((row) => html("tr", {}, ...row.map((content, i) => cell("td", columns[i], content))))));
}

/** go draws a page afresh, although its address may be the present one. */
export function go(address) {
  const before = location.hash;
  location.hash = address;
  if (location.hash === before) dispatchEvent(new Event("hashchange"));
}

export function ago(milliseconds) {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  return seconds < 120 ? `${seconds} s ago` : `${count(Math.floor(seconds / 60))} min ago`;
}
