// A step's receipt proves that an instruction was open, and not that it is. One node that lies or is cut off can show the step of a
// trade that has ended since. So a step is a caller's last word only once a fresh read has found nothing later: docs/trust.md.

import { canvass } from "./canvass.js";
import { Undecided } from "./errors.js";
import type { Freshness } from "./freshness.js";
import { type Signer, encodeTerms, refOf } from "./instruction.js";
import { type Nodes, againIfBehind } from "./nodes.js";
import { type Receipt, type Step, usedItsRef } from "./receipt.js";
import { FeedReader } from "./sources.js";
import { check, equal, fromBase64 } from "./wire.js";

const hasSameTerms = (a: Receipt, b: Receipt): boolean => equal(encodeTerms(a.instruction.terms), encodeTerms(b.instruction.terms));

/** atCredibleNodes gives an ending, or the newest step that credible nodes show. One of them is honest, and so has shown the newest. */
async function atCredibleNodes(nodes: Nodes, reader: Signer, step: Step, signal: AbortSignal): Promise<Receipt | undefined> {
  const [ref, checkFresh] = [refOf(step.instruction, reader.member), nodes.freshness()];
  if (!ref) return undefined;
  let newest: Receipt = step;
  const heard = await canvass(nodes, signal, (node, call, identified) => againIfBehind(async () => {
    const token = await nodes.token(reader, await nodes.numberOf(node, call));
    const { statuses: [status], finalHeight } = await nodes.call(node, "GetStatus", { refs: [ref] }, call, token, identified);
    const shown = await nodes.proven(node, call, () => nodes.verifier.verify(fromBase64(status.receipt || status.stepReceipt)));
    const isKnown = shown.status === "open" && shown.file.block_hash === step.file.block_hash;
    check(hasSameTerms(shown, step) && usedItsRef(nodes.verifier.genesis, shown) && (isKnown || !nodes.isByRetiredTable(shown.block)), "the receipt doesn't count");
    if (shown.status === "open") checkFresh(finalHeight);
    if (newest.status === "open" && (shown.status === "final" || shown.block.height > newest.block.height)) newest = shown;
  }));
  return (newest as Receipt).status === "final" || nodes.trust.credible(heard) ? newest : undefined;
}

/** inHistory reads on from the step, to an ending or to a head that is no older than what has been verified. */
async function inHistory(nodes: Nodes, reader: Signer, step: Step, signal: AbortSignal): Promise<Receipt> {
  let [newest, isWhole]: [Receipt, boolean] = [step, true];
  for await (const { outcomes, withheld } of new FeedReader(nodes, reader, { from: { height: step.block.height }, signal }).pages()) {
    isWhole &&= withheld.length === 0;
    for (const { receipt } of outcomes) {
      if (hasSameTerms(receipt, step) && usedItsRef(nodes.verifier.genesis, receipt) && (newest = receipt).status === "final") return newest;
    }
  }
  check(isWhole, "the history is not all open to this user");
  return newest;
}

/** newestReceipt gives that of the instruction which has had a step, as of a fresh block, or throws Undecided.
 * Like any submission, and unlike a read, it waits out a stall for as long as the caller does. */
export async function newestReceipt(nodes: Nodes, freshness: Freshness, reader: Signer, step: Step, signal: AbortSignal): Promise<Receipt> {
  if (freshness.askedMs === 0) return step;
  try {
    await freshness.reach(signal, nodes.line, Infinity);
    return (await atCredibleNodes(nodes, reader, step, signal)) ?? (await inHistory(nodes, reader, step, signal));
  } catch (cause) {
    nodes.stopped.throwIfAborted();
    throw new Undecided(`other terms have used the ref, which were "${step.step}" at height ${step.block.height} and may have ended since: ${cause}`, { cause });
  }
}
