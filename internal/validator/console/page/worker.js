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

function examine(bytes) {
  const text = new TextDecoder().decode(bytes);
  if (!isGenesis(text)) return { receipt: verifier.verify(bytes) };
  verifier = new Verifier(parseGenesis(text));
  return { chainId: Array.from(verifier.genesis.chainId, (byte) => byte.toString(16).padStart(2, "0")).join("") };
}

onmessage = ({ data: { nodeGenesis, name, bytes } }) => {
  if (nodeGenesis) {
    verifier = new Verifier(parseGenesis(nodeGenesis));
    return;
  }
  try {
    postMessage({ name, ...examine(bytes) });
  } catch (error) {
    postMessage({ name, problem: error.message });
  }
};
