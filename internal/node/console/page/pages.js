// Shows the page that the address names, and searches.

import { blockPage } from "./block-page.js";
import { addressOfRef, deskPage, refPage } from "./desk-page.js";
import { byId, card, go, html, note, redraw, sentence, validatorLink } from "./elements.js";
import { NoAnswer } from "./node.js";
import { validatorPage, validatorsPage } from "./validator-pages.js";

/** Each page takes the view and the rest of its address, and returns its elements. */
const pages = {
  block: (view, height) => blockPage(view, { height }),
  hash: (view, hash) => blockPage(view, { hash }),
  validator: validatorPage,
  validators: validatorsPage,
  desk: deskPage,
  ref: refPage,
};

const maxAlike = 10;
const livePages = ["validator", "validators"];

function route() {
  const [, name, argument = ""] = location.hash.split("/");
  return Object.hasOwn(pages, name) ? { name, argument } : undefined;
}

export const isOverview = () => !route();

/** find takes a query that could be either a height or a hash for a height only if the chain is that long. */
function find({ network, final }, query) {
  const named = network.validators.find((each) => each.name === query || [`#${each.index}`, `validator ${each.index}`].includes(query.toLowerCase()))
    ?? network.validators.find((each) => each.name.toLowerCase() === query.toLowerCase());
  const digits = query.replaceAll(",", "");
  const isHash = /^[0-9a-f]{8,64}$/i.test(query);
  if (named) return `#/validator/${named.index}`;
  if (/^\d+$/.test(digits) && (!isHash || Number(digits) <= final.at(-1)?.height)) return `#/block/${digits}`;
  return isHash ? `#/hash/${query}` : addressOfRef(query);
}

/** searched is the last query, until its page is shown. awaitsNode says that the page on show is to be tried again. */
let [searched, awaitsNode] = ["", false];

async function show(view, drawOverview, top = 0) {
  const [address, wanted] = [location.hash, route()];
  const section = { validator: "#/validators", validators: "#/validators", desk: "#/desk", ref: "#/desk" }[wanted?.name] ?? "#/";
  for (const link of document.querySelectorAll("header nav a")) link.ariaCurrent = link.hash === section ? "page" : null;
  const draw = async () => pages[wanted.name](view, decodeURIComponent(wanted.argument));
  let failure;
  const elements = wanted ? await draw().catch((error) => [card("Nothing to show", html("p", {}, sentence((failure = error).message)))]) : [];
  if (location.hash !== address) return;
  if (searched && ["block", "hash"].includes(wanted?.name)) elements.unshift(note("Or ", html("a", { href: addressOfRef(searched) }, `find the ref ${searched}`), "."));
  const alike = searched && wanted?.name === "ref" ? view.network.validators.filter(({ name }) => name.toLowerCase().includes(searched.toLowerCase())) : [];
  if (alike.length) elements.unshift(note("Validators with such a name: ", ...alike.slice(0, maxAlike).flatMap(({ index }) => [validatorLink(view.network, index), " "])));
  [searched, awaitsNode] = ["", failure instanceof NoAnswer];
  const focused = byId("page").querySelector("nav a:focus")?.textContent;
  byId("page").replaceChildren(...elements);
  [...byId("page").querySelectorAll("nav a")].find(({ textContent }) => textContent === focused)?.focus();
  byId("page").hidden = !wanted;
  byId("overview").hidden = Boolean(wanted);
  drawOverview();
  if (address === "#receipt") byId("receipt").scrollIntoView({ block: "nearest" });
  else scrollTo(0, top);
}

/** refreshPage draws a page that shows presence again, or one that an outage has spoilt. */
export async function refreshPage(view) {
  const [address, wanted] = [location.hash, route()];
  if (awaitsNode && !view.unreachable) return dispatchEvent(new Event("hashchange"));
  if (!livePages.includes(wanted?.name)) return;
  const elements = await pages[wanted.name](view, wanted.argument).catch(() => {}); // Then it stays as it is.
  if (elements && location.hash === address) redraw(byId("page"), elements);
}

export function startPages(view, drawOverview) {
  addEventListener("hashchange", (event) => show(view, drawOverview, event.detail?.top));
  byId("search").onsubmit = (event) => {
    event.preventDefault();
    const query = event.target.query.value.trim();
    if (query) go(find(view, (searched = query)));
  };
  show(view, drawOverview);
}
