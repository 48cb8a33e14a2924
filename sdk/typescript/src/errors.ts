// What a client throws in place of an ending: docs/refs.md.

import type { FinalBlock } from "./finality.js";
import type { Terms } from "./instruction.js";
import { type Receipt, describeTerms } from "./receipt.js";

/** Undecided means that the instruction may have settled, or may yet. Send it again under the same ref, or void the ref. */
export class Undecided extends Error {
  override name = "Undecided";
}

const reasons = [
  "MALFORMED", "BAD_SIGNATURE", "UNKNOWN_KEY", "KEY_REPLACED", "SIGNERS_MISSING", "NOT_PERMITTED", "CHECKED_AHEAD", "CHECK_HISTORY",
  "USED", "SIGNED_AHEAD", "AMENDMENT_INVALID", "AMENDMENT_OVERTAKEN", "COSIGN_AGAIN", "UNSPECIFIED",
] as const;

/** A Reason is the code for why a node did not take an instruction: docs/specification/encoding.md. */
export type Reason = (typeof reasons)[number];

/** A Rejection is one node's word. Its field and problem are for people. */
export interface Rejection { reason: Reason; field: string; problem: string }

export const parseRejection = ({ reason, field = "", problem = "" }: Record<string, string>): Rejection =>
  ({ reason: reasons.find((known) => `REASON_${known}` === reason) ?? "UNSPECIFIED", field: String(field), problem: String(problem) });

/** Rejected means that nodes with a third of stake, or one of your own, would not take this copy. That has no proof, and another copy may have settled. */
export class Rejected extends Undecided implements Rejection {
  override name = "Rejected";

  constructor(readonly field: string, readonly problem: string, readonly reason: Reason = "UNSPECIFIED") {
    super(`undecided (${reason}): ${field}: ${problem}`);
  }
}

/** RefUsed proves that other terms have used the ref. They may be the same business with another date, so read the first receipt before you instruct anew. */
export class RefUsed extends Error {
  override name = "RefUsed";
  /** The terms that differ, as a receipt's file names them. */
  readonly fields: string[];

  constructor(readonly first: Receipt, terms: Terms) {
    const [theirs, ours] = [describeTerms(first.instruction.terms), describeTerms(terms)];
    const fields = Object.keys({ ...theirs, ...ours }).filter((name) => theirs[name] !== ours[name]);
    super(theirs.kind === "VOID"
      ? `ref already used: it was voided at height ${first.block.height}, so nothing settles under it`
      : `ref already used: the ${theirs.kind} that used it is "${first.status === "final" ? first.outcome : first.step}" at height ${first.block.height}; this one differs in ${fields.join(", ")}`);
    this.fields = fields;
  }
}

/** NotCarriedOut is for a cosigner, who can't see what else has used the sender's ref. */
export class NotCarriedOut extends Error {
  override name = "NotCarriedOut";

  constructor() {
    super("it has expired, and your proven history has no outcome with its terms");
  }
}

/** Stale means that no node in reach has shown a block of the present, so a read might be out of date. A client with allowStale gives the old answer. */
export class Stale extends Error {
  override name = "Stale";

  /** newest is the newest final block that the client has verified, if any. */
  constructor(readonly newest?: FinalBlock, cause?: unknown) {
    const age = newest && `the newest final block in reach, ${newest.height}, is ${Math.round((Date.now() - Number(newest.timeMs)) / 1000)} s old`;
    super(`stale: ${age ?? "the nodes show no fresh block"}, so the chain has stalled, the nodes are cut off, or a clock is wrong${cause ? ` (${cause})` : ""}`, { cause });
  }
}
