// Nothing proves that a block is the newest, and a desk may hold a receipt from a moment ago. So that takes credible nodes: docs/trust.md.

import { canvass } from "./canvass.js";
import { Undecided } from "./errors.js";
import { type Nodes, restMs, sleep } from "./nodes.js";
import { unconfirmed } from "./trust.js";
import { fromBase64 } from "./wire.js";

/** ask verifies a node's newest block, unless one as high has been verified. */
async function ask(nodes: Nodes, node: string, signal: AbortSignal, identified: (key: string) => void): Promise<void> {
  const { blocks: [newest] = [] } = await nodes.call(node, "ListBlocks", {}, signal, undefined, identified);
  if (newest && BigInt(newest.block.height) > nodes.verifier.history.verifiedHeight) await nodes.proven(node, signal, () => nodes.verifier.verifyBlock(fromBase64(newest.finality)));
}

/**
 * learnNewestBlock raises the verified height to that of credible nodes. If those don't answer, though each has had its time and one
 * that failed at once a second try, it makes do with the others. What is then read is still proven, and says itself how new it is.
 */
export async function learnNewestBlock(nodes: Nodes, signal: AbortSignal): Promise<void> {
  for (const began = performance.now(); !signal.aborted; await sleep(restMs)) {
    const heard = await canvass(nodes, signal, (...call) => ask(nodes, ...call));
    nodes.stopped.throwIfAborted();
    const noneCanHelp = heard.length === nodes.line.length || performance.now() - began >= restMs;
    if (nodes.trust.credible(heard) || (heard.length > 0 && noneCanHelp && !signal.aborted)) return;
  }
  throw new Undecided(`the newest block is ${unconfirmed}`, { cause: signal.reason });
}
