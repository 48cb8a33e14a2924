// Verifies off the page's thread: the first receipt of a large network takes seconds.

import { Verifier, epochOf, moved, parseGenesis, textOf, toHex, verifyAuthorisation, verifyStatement } from "./verifier.js";

let verifier;

/** labelOf gives what a file calls itself, in either form. It verifies nothing. */
function labelOf(bytes) {
  const text = new TextDecoder().decode(bytes);
  try {
    const file = JSON.parse(text);
    return "validators" in file ? "genesis" : String(file.format);
  } catch {
    return /^\{.*\}\r?\n\{/.test(text) ? "tidewater receipts" : text.slice(0, Math.max(0, text.indexOf("\0")));
  }
}

/** The node's handovers need no trust: each is checked against the genesis. They come first, since a restart may have given a proof up. It reports whether they came. */
async function fetchHandovers() {
  const signal = AbortSignal.timeout(10_000);
  const list = async (body) => (await fetch("tidewater.v1.DeskService/ListHandovers", { method: "POST", headers: { "Content-Type": "application/json" }, body, signal })).text();
  return verifier.history.fetch("this node", list, signal).then(() => true, () => false);
}

const isByRetiredTable = ({ electorate }) => epochOf(electorate) < verifier.history.latest.epoch;
/** A page has no owner to confirm a restart. So it takes any that the operators have signed, and names the last that a proof rests on. */
const restartUnder = ({ restsOn }) => verifier.history.restarts.findLast(({ epoch }) => epoch <= restsOn)?.id;

/** signersOf lists who signed an authorisation, and then who approved it. Only a user has a name. */
const signersOf = ({ signed, file, approvals }, deed = "Signed by") => [
  ...signed.signatures.map(({ member, keyVersion }, i) => ({ deed, member, keyVersion, name: file[`signer_${i + 1}_name`] })),
  ...approvals.flatMap((approval) => signersOf(approval, "Approved by")),
];

/** shown has the node's chain, and the ids of the restarts that the page has seen there. */
async function examine(bytes, shown) {
  const label = labelOf(bytes);
  if (label === "genesis") {
    verifier = new Verifier(parseGenesis(textOf(bytes, "the genesis file")));
    return { chainId: toHex(verifier.genesis.chainId) };
  }
  if (label.startsWith("tidewater handovers")) {
    verifier.history.read(textOf(bytes, "the file of handovers"));
    return { epoch: verifier.history.latest.epoch };
  }
  const [, kind, format] = /^tidewater (receipt|authorisation|statement) (\d+)$/.exec(label) ?? [];
  if (!kind && label.startsWith("tidewater ")) return { unchecked: "This page can’t check such a file. Give it to tidewater verify." };
  if (format === "1" && verifier.genesis.format !== 1) return { unchecked: "It is of format 1. First drop the genesis file that the network had before its migration." };
  const isAnswered = await fetchHandovers();
  const [known, isOfNode] = [verifier.history.restarts.map(({ id }) => id), toHex(verifier.genesis.chainId) === shown.chainId];
  if (isOfNode && shown.restarts.some((id) => !known.includes(id))) {
    return { unchecked: "The network has been restarted, which may have undone it, and this node has not given that restart. Try again when it answers, or first drop handovers.json." };
  }
  verifier.history.confirm(...known);
  const caveatsOf = (block) => ({ isByRetiredTable: isByRetiredTable(block), restart: restartUnder(block), mayLackRestart: isOfNode && !isAnswered });
  const withMoved = (receipt) => ({ ...receipt, moved: moved(receipt), ...caveatsOf(receipt.block) });
  if (kind === "statement") {
    const { member, height, timeMs, positions, electorate, restsOn } = verifyStatement(verifier, textOf(bytes, "the statement"));
    return { statement: { member, height, timeMs, positions, ...caveatsOf({ electorate, restsOn }) } };
  }
  if (kind !== "authorisation") return { receipt: withMoved(verifier.verify(bytes)) };
  const authorisation = verifyAuthorisation(verifier, bytes);
  return { receipt: withMoved(authorisation.receipt), signers: signersOf(authorisation) };
}

async function answer({ name, bytes, shown }) {
  try {
    postMessage({ name, ...(await examine(bytes, shown)), checkedBy: toHex(verifier.genesis.chainId) });
  } catch (error) {
    if (error.name === "MissingHandover") return postMessage({ name, unchecked: `It needs the handover to epoch ${error.need}, which this node has not given. First drop handovers.json.` });
    if (error.name === "Unproven") return postMessage({ name, unchecked: `A restart may have kept it or undone it: ${error.message}.` });
    postMessage({ name, problem: error.message, isGivenUp: error.name === "GivenUp", checkedBy: toHex(verifier.genesis.chainId) });
    if (!["Invalid", "GivenUp"].includes(error.name)) reportError(error);
  }
}

/** Files are taken in turn, so that the verdict on show is that of the last. */
let turn = Promise.resolve();

onmessage = ({ data }) => {
  if (data.nodeGenesis) verifier = new Verifier(parseGenesis(data.nodeGenesis));
  else turn = turn.then(() => answer(data));
};
