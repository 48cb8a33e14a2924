// Nothing proves that a block is the newest, and a desk may hold a receipt from a moment ago. So that takes credible nodes: docs/trust.md.

import { Undecided } from "./errors.js";
import { type Nodes, answered, restMs, sleep, waitMs } from "./nodes.js";
import { type Speaker, unconfirmed } from "./trust.js";
import { fromBase64 } from "./wire.js";

/** About as many relays as hold a third of stake, on a large network. */
const askedAtOnce = 16;

/** ask verifies a node's newest block, unless one as high has been verified. */
async function ask(nodes: Nodes, node: string, round: AbortSignal): Promise<Speaker> {
  const [speaker, late]: [Speaker, AbortController] = [{ node }, new AbortController()];
  const [signal, timer] = [AbortSignal.any([round, late.signal]), setTimeout(() => late.abort(), waitMs)];
  try {
    const { blocks: [newest] = [] } = await nodes.call(node, "ListBlocks", {}, signal, undefined, (key) => (speaker.key = key));
    if (newest && BigInt(newest.block.height) > nodes.verifier.history.verifiedHeight) await nodes.proven(node, signal, () => nodes.verifier.verifyBlock(fromBase64(newest.finality)));
    return speaker;
  } finally {
    clearTimeout(timer);
  }
}

/** canvass gives the nodes that have answered. It waits for all of the desk's own, since one that is cut off can't know how far behind it is. */
async function canvass(nodes: Nodes, signal: AbortSignal): Promise<Speaker[]> {
  const [heard, unasked, enough] = [[] as Speaker[], [...nodes.line], new AbortController()];
  const round = AbortSignal.any([signal, enough.signal]);
  await Promise.all(Array.from({ length: askedAtOnce }, async () => {
    while (unasked.length > 0 && !round.aborted) {
      await ask(nodes, unasked.shift()!, round).then((speaker) => heard.push(speaker), () => round.aborted || nodes.search());
      if (nodes.trust.credible(heard) && !nodes.trust.lacksOwn(heard)) enough.abort(answered);
    }
  }));
  return heard;
}

/** learnNewestBlock raises the verified height to that of credible nodes. If all the nodes that were given are too few, it makes do with those that answer. */
export async function learnNewestBlock(nodes: Nodes, signal: AbortSignal): Promise<void> {
  for (; !signal.aborted; await sleep(restMs)) {
    const [heard, { trust, line }] = [await canvass(nodes, signal), nodes];
    const noneCanHelp = heard.length === line.length || !trust.credible(line.map((node) => ({ node })));
    if (trust.credible(heard) || (heard.length > 0 && noneCanHelp && !signal.aborted)) return;
  }
  throw new Undecided(`the newest block is ${unconfirmed}`, { cause: signal.reason });
}
