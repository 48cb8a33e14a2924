// Verifies off the page's thread: the first receipt of a large network takes seconds.

import { Verifier, parseGenesis } from "./verifier.js";

let verifier;

function isGenesis(text) {
  try {
    return "validators" in JSON.parse(text);
  } catch {
    return false;
  }
}

/** The node's handovers need no trust: each is checked against the genesis. They come first, since a table that has retired may have signed it. */
async function verify(bytes) {
  const signal = AbortSignal.timeout(10_000);
  await verifier.history.fetch("this node", (body) => listHandovers(body, signal), signal).catch(() => {}); // Then a receipt that needs one says so.
  return verifier.verify(bytes);
}

async function listHandovers(body, signal) {
  const response = await fetch("tidewater.v1.DeskService/ListHandovers", { method: "POST", headers: { "Content-Type": "application/json" }, body, signal });
  return response.text();
}

async function examine(bytes) {
  const text = new TextDecoder().decode(bytes);
  if (!isGenesis(text)) return { receipt: await verify(bytes) };
  verifier = new Verifier(parseGenesis(new TextDecoder("utf-8", { fatal: true }).decode(bytes)));
  return { chainId: Array.from(verifier.genesis.chainId, (byte) => byte.toString(16).padStart(2, "0")).join("") };
}

onmessage = async ({ data: { nodeGenesis, name, bytes } }) => {
  if (nodeGenesis) {
    verifier = new Verifier(parseGenesis(nodeGenesis));
    return;
  }
  try {
    postMessage({ name, ...(await examine(bytes)) });
  } catch (error) {
    postMessage({ name, problem: error.message });
  }
};
