// Asking nodes until credible ones have answered: docs/trust.md.

import { type Nodes, answered, lagMs, sleep, waitMs } from "./nodes.js";
import type { Speaker } from "./trust.js";

/** About as many relays as hold a third of stake, on a large network. */
const askedAtOnce = 16;

/** A Question throws unless the node's answer counts. */
type Question = (node: string, signal: AbortSignal, identified: (key: string) => void) => Promise<void>;

async function ask(question: Question, node: string, round: AbortSignal): Promise<Speaker> {
  const [speaker, late]: [Speaker, AbortController] = [{ node }, new AbortController()];
  const timer = setTimeout(() => late.abort(), waitMs);
  try {
    await question(node, AbortSignal.any([round, late.signal]), (key) => (speaker.key = key));
    return speaker;
  } finally {
    clearTimeout(timer);
  }
}

/**
 * canvass gives the nodes that have answered. It waits for all of the desk's own, since one that is cut off can't know how far behind it is.
 * A silent node holds up the next for only a moment, or hundreds of them would hide the one that is in reach.
 */
export async function canvass(nodes: Nodes, signal: AbortSignal, question: Question): Promise<Speaker[]> {
  const [heard, unasked, calls, enough] = [[] as Speaker[], [...nodes.line], [] as Promise<void>[], new AbortController()];
  const round = AbortSignal.any([signal, enough.signal]);
  async function hear(node: string): Promise<void> {
    await ask(question, node, round).then((speaker) => heard.push(speaker), () => round.aborted || nodes.search());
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
