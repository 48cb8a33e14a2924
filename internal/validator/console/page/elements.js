// Builds the page's elements. Text is never parsed as markup, since others wrote some of it.

const fill = (node, attributes, children) => {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
};

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** keepsLedger is false on a leaf, which never sees an instruction. */
export const keepsLedger = (overview) => overview.relay || Boolean(overview.observer_of);

export const byId = (id) => document.getElementById(id);

/** say leaves unchanged text alone, so that it stays selected and isn't read aloud again. */
export function say(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

export const count = (number) => number.toLocaleString("en-US");
export const percent = (share, digits = 1) => `${(100 * share).toFixed(digits)}%`;
export const shareOf = (part, total) => Number(part) / Number(total);
export const sentence = (text) => text && `${text[0].toUpperCase()}${text.slice(1)}.`;
