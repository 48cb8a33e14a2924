// What a member has signed together with another sender, and so knows by that one's ref: docs/specification/ledger.md.

import { Undecided } from "./errors.js";
import type { FeedPage } from "./feed.js";
import { type Signer, refOf } from "./instruction.js";
import type { Receipt } from "./receipt.js";

/** The protocol version from which a VOID speaks for such signatures. */
export const voidCoversJointFrom = 5;
/** A RESERVE of one's own ref until this time stands in for a VOID that can't have the ref. */
export const untilStopsJoint = 1n;

/** isAlive says whether an instruction has moved something, or may yet. A sweep's ending doesn't show what it has moved. */
export const isAlive = (receipt: Receipt): boolean =>
  receipt.status === "open" || receipt.outcome === "settled" || receipt.instruction.terms.kind === "SWEEP" ||
  !!receipt.progress && (!!receipt.progress.closing || receipt.progress.total.quantity > 0n || receipt.progress.total.amount > 0n);

/** findJoint reads a whole history for such an instruction that is alive. One who signs an operation jointly is no party, and has no outcome of it. */
export async function findJoint(history: AsyncGenerator<FeedPage>, { member }: Signer, ref: string, wasOperator: boolean): Promise<Receipt | undefined> {
  const open = new Map<bigint, Receipt>();
  const unknown = "undecided: you may have signed another member's instruction of that ref";
  let [hasWithheld, hasSeenAny] = [false, false];
  try {
    for await (const { outcomes, withheld } of history) {
      hasWithheld ||= withheld.length > 0;
      for (const { receipt } of outcomes) {
        const { terms, signatures } = receipt.instruction;
        if (terms.ref !== ref || !signatures.some((each) => each.member === member) || refOf(receipt.instruction, member)) continue;
        hasSeenAny = true;
        if (receipt.status === "open") open.set(signatures[0].member, receipt);
        else if (isAlive(receipt)) return receipt;
        else open.delete(signatures[0].member);
      }
    }
  } catch (cause) {
    throw new Undecided(`${unknown}, and your history is out of reach (${cause})`, { cause });
  }
  const [found] = open.values();
  if (!found && hasWithheld) throw new Undecided(`${unknown}, and this key may read only some accounts`);
  if (!hasSeenAny && wasOperator) throw new Undecided(`${unknown}. If that is an operation, only its sender's status shows it`);
  return found;
}
