// Takes dropped files to the worker that verifies them, and shows what it proved.

import { byId, say, sentence } from "./elements.js";
import { byNumber, firm, learnNames } from "./members.js";
import { banner, describeReceipt, describeStatement } from "./proofs.js";

const maxFileBytes = 32 << 20;

/** show turns to the first page, which has the verdict, from wherever a file was dropped. */
function show(...elements) {
  byId("receipt-result").replaceChildren(...elements);
  if (byId("overview").hidden) location.hash = "receipt";
  else byId("receipt").scrollIntoView({ block: "nearest" });
}

let worker;
/** checkAgain renews the verdict that is on show. A node that has gone, or come back, may have done so for a restart. */
export let checkAgain = async () => {};
/** The worker answers in turn, so these are in the order of its answers. */
const awaited = [];

/** verdictOn has the worker check a file, and gives the elements that say what it found. */
export async function verdictOn(view, name, bytes) {
  const shown = { chainId: view.overview.chain_id, restarts: view.network.restarts?.map(({ id }) => id) ?? [] };
  const [answer] = await Promise.all([new Promise((resolve) => (awaited.push(resolve), worker.postMessage({ name, bytes, shown }))), learnNames()]);
  return describeAnswer(view, answer);
}

function describeAnswer({ network, overview }, { name, receipt, signers, statement, chainId, checkedBy, epoch, unchecked, problem, isGivenUp }) {
  const isOfOtherChain = checkedBy !== overview.chain_id;
  const shown = { ...network, firm: isOfOtherChain ? byNumber : firm };
  if (chainId) say("receipt-note", `Checked against your ${name}, of chain ${chainId.slice(0, 16)}.`);
  if (problem && isOfOtherChain && !isGivenUp) return [banner("refused", "Not verified", `${sentence(problem)} It was checked against the genesis file that you dropped, which is not this node’s. Do not rely on ${name} until you know which is right.`)];
  if (problem) return [banner("refused", isGivenUp ? "Not verified: given up" : "Not verified", `${sentence(problem)} Do not rely on ${name}.`)];
  if (unchecked) return [banner("", "Not verified here", unchecked)];
  if (statement) return describeStatement(shown, statement);
  if (receipt) return describeReceipt(shown, receipt, signers);
  return [banner("", chainId ? "Using your genesis file" : `Using the handovers up to epoch ${epoch}`, "Now drop a receipt.")];
}

export function acceptReceipts(view, nodeGenesis) {
  worker = new Worker("worker.js", { type: "module" });
  worker.postMessage({ nodeGenesis });
  worker.onmessage = ({ data }) => awaited.shift()(data);
  worker.onerror = () => show(banner("refused", "The verifier has failed", "Reload the page."));
  let taken = 0;

  async function take(files) {
    if (files.length === 0) return;
    const number = ++taken;
    // One verdict on show for several files could be taken for all of them.
    if (files.length > 1) return show(banner("", "One file at a time", "Nothing was checked."));
    const [file] = files;
    if (file.size > maxFileBytes) return show(banner("", "Not verified here", "It is too large for this page. Give it to tidewater verify."));
    show(banner("", "Checking", file.name));
    const bytes = await file.arrayBuffer().catch(() => new ArrayBuffer(0));
    const verdict = await verdictOn(view, file.name, new Uint8Array(bytes));
    if (number !== taken) return;
    show(...verdict);
    checkAgain = async () => {
      const renewed = number === taken && await verdictOn(view, file.name, new Uint8Array(bytes));
      if (number === taken) byId("receipt-result").replaceChildren(...renewed);
    };
  }

  byId("receipt-input").onchange = ({ target }) => {
    take([...target.files]);
    target.value = "";
  };
  for (const type of ["dragover", "dragleave", "drop"]) {
    document.addEventListener(type, (event) => {
      event.preventDefault();
      document.body.classList.toggle("dragging", type === "dragover");
      if (type !== "drop") return;
      byId("receipt").scrollIntoView({ block: "nearest" });
      take([...event.dataTransfer.files]);
    });
  }
}
