// Takes dropped files to the worker that verifies them, and shows what it proved.

import { certificateNames } from "./block-page.js";
import { byId, count, facts, html, percent, say, sentence, shareOf, utc } from "./elements.js";

const maxFileBytes = 32 << 20;

const banner = (kind, title, detail) => html("p", { class: `banner ${kind}` }, html("strong", {}, title), detail);
const show = (...elements) => byId("receipt-result").replaceChildren(...elements);

/** proven comes from the proof, never from the file's own words. */
function proven({ file, block }) {
  const units = (quantity, asset) => quantity && `${count(BigInt(quantity))} minor units of ${asset}`;
  const account = (member, number) => member && `member ${member}, account ${number}`;
  return [
    ["Instruction", `${file.kind} “${file.ref}” by member ${file.sender}`],
    ["From", account(file.from_member, file.from_account)],
    ["To", account(file.to_member, file.to_account)],
    ["Securities", units(file.quantity, file.isin)],
    ["Cash", units(file.amount, file.currency)],
    ["Cancels", file.target], ["Subject", file.subject && `member ${file.subject}`], ["Key", file.key],
    ["Block", `height ${count(block.height)}, iteration ${block.iteration}`],
    ["Time", utc(Date.parse(file.block_time))],
    ...block.quorums.map(({ kind, signers, held, total }) => [
      certificateNames[kind],
      kind === "validate" ? `${held} of ${total} seats` : `${percent(shareOf(held, total))} of stake, ${count(signers)} validators`,
    ]),
  ];
}

function headline({ outcome, step, progress }) {
  if (outcome === "settled") return banner("settled", "Verified: settled", "It is final, and can never be undone.");
  if (step) return banner("unsettled", `Verified step: ${step}`, "This is not an ending. The instruction was still open.");
  if (outcome === "expired") {
    return banner("unsettled", "Verified: expired", "This copy came too late, and moved nothing. A copy with a later expiry may have settled since, or may yet: ask for the ref's status.");
  }
  if (progress?.total.quantity) return banner("unsettled", `Verified: ${outcome}`, "A part settled, and the rest never will.");
  return banner("unsettled", `Verified: ${outcome}`, "It did not settle, and never will.");
}

function showAnswer({ name, receipt, chainId, problem }) {
  if (problem) {
    show(banner("refused", "Not verified", `${sentence(problem)} Do not rely on ${name}.`));
  } else if (chainId) {
    say("receipt-note", `Checked against your ${name}, of chain ${chainId.slice(0, 16)}.`);
    show(banner("", "Using your genesis file", "Now drop a receipt."));
  } else {
    show(headline(receipt), facts(proven(receipt)));
  }
}

export function acceptReceipts(nodeGenesis) {
  const worker = new Worker("worker.js", { type: "module" });
  worker.postMessage({ nodeGenesis });
  let waiting = 0;
  worker.onmessage = ({ data }) => --waiting === 0 && showAnswer(data);
  worker.onerror = () => show(banner("refused", "The verifier did not load", "Reload the page."));

  async function take(files) {
    if (files.length === 0) return;
    // One verdict on show for several files could be taken for all of them.
    if (files.length > 1) return show(banner("", "One file at a time", "Nothing was checked."));
    const [file] = files;
    if (file.size > maxFileBytes) return showAnswer({ name: file.name, problem: "it is too large to be a receipt" });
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
