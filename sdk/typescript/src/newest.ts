// Nothing proves that a block is the newest, and a desk may hold a receipt from a moment ago. So that takes credible nodes: docs/trust.md.

import { Undecided } from "./errors.js";
import { type Nodes, answered, lagMs, restMs, sleep, waitMs } from "./nodes.js";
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

/**
 * canvass gives the nodes that have answered. It waits for all of the desk's own, since one that is cut off can't know how far behind it is.
 * A silent node holds up the next for only a moment, or hundreds of them would hide the one that is in reach.
 */
async function canvass(nodes: Nodes, signal: AbortSignal): Promise<Speaker[]> {
  const [heard, unasked, calls, enough] = [[] as Speaker[], [...nodes.line], [] as Promise<void>[], new AbortController()];
  const round = AbortSignal.any([signal, enough.signal]);
  async function hear(node: string): Promise<void> {
    await ask(nodes, node, round).then((speaker) => heard.push(speaker), () => round.aborted || nodes.search());
    if (nodes.trust.credible(heard) && !nodes.trust.lacksOwn(heard)) enough.abort(answered);
  }
  await Promise.all(Array.from({ length: askedAtOnce }, async () => {
    while (unasked.length > 0 && !round.aborted) {
      calls.push(hear(unasked.shift()!));
      await Promise.race([calls.at(-1), sleep(lagMs)]);
    }
  }));
  await Promise.all(calls);
  return heard;
}

/**
 * learnNewestBlock raises the verified height to that of credible nodes. If those don't answer, though each has had its time and one
 * that failed at once a second try, it makes do with the others. What is then read is still proven, and says itself how new it is.
 */
export async function learnNewestBlock(nodes: Nodes, signal: AbortSignal): Promise<void> {
  for (const began = performance.now(); !signal.aborted; await sleep(restMs)) {
    const heard = await canvass(nodes, signal);
    const noneCanHelp = heard.length === nodes.line.length || performance.now() - began >= restMs;
    if (nodes.trust.credible(heard) || (heard.length > 0 && noneCanHelp && !signal.aborted)) return;
  }
  throw new Undecided(`the newest block is ${unconfirmed}`, { cause: signal.reason });
}
