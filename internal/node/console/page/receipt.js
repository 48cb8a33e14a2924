// Takes dropped files to the worker that verifies them, and shows what it proved.

import { byId, say, sentence } from "./elements.js";
import { banner, describeReceipt, describeStatement } from "./proofs.js";

const maxFileBytes = 32 << 20;

/** show turns to the first page, which has the verdict, from wherever a file was dropped. */
function show(...elements) {
  byId("receipt-result").replaceChildren(...elements);
  if (byId("overview").hidden) location.hash = "receipt";
  else byId("receipt").scrollIntoView({ block: "nearest" });
}

function showAnswer({ network }, { name, receipt, signers, statement, chainId, epoch, unchecked, problem }) {
  if (chainId) say("receipt-note", `Checked against your ${name}, of chain ${chainId.slice(0, 16)}.`);
  if (problem) show(banner("refused", "Not verified", `${sentence(problem)} Do not rely on ${name}.`));
  else if (unchecked) show(banner("", "Not verified here", unchecked));
  else if (statement) show(...describeStatement(network, statement));
  else if (receipt) show(...describeReceipt(network, receipt, signers));
  else show(banner("", chainId ? "Using your genesis file" : `Using the handovers up to epoch ${epoch}`, "Now drop a receipt."));
}

export function acceptReceipts(view, nodeGenesis) {
  const worker = new Worker("worker.js", { type: "module" });
  worker.postMessage({ nodeGenesis });
  let waiting = 0;
  worker.onmessage = ({ data }) => --waiting === 0 && showAnswer(view, data);
  worker.onerror = () => show(banner("refused", "The verifier has failed", "Reload the page."));

  async function take(files) {
    if (files.length === 0) return;
    // One verdict on show for several files could be taken for all of them.
    if (files.length > 1) return show(banner("", "One file at a time", "Nothing was checked."));
    const [file] = files;
    if (file.size > maxFileBytes) return showAnswer(view, { unchecked: "It is too large for this page. Give it to tidewater verify." });
    show(banner("", "Checking", file.name));
    const bytes = await file.arrayBuffer().catch(() => new ArrayBuffer(0));
    waiting++;
    worker.postMessage({ name: file.name, bytes: new Uint8Array(bytes) });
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
