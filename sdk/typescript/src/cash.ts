// What makes shared cash, withdrawals and market claims well formed: docs/specification/cash.md and docs/specification/payouts.md.

import type { Account, Terms } from "./instruction.js";
import { check } from "./wire.js";

/** withdrawalsOf gives the `to` of an ASK_WITHDRAWAL or a SWEEP. */
export const withdrawalsOf = (agent: bigint): Account => ({ member: agent, account: "WITHDRAWALS" });

const isClaims = (ref = ""): boolean => ref.startsWith("~claim-");

export function checkCash(terms: Terms): void {
  const { kind, ref, schedule } = terms;
  check(isClaims(ref) === (kind === "CLAIM") && !isClaims(schedule?.with) && !isClaims(schedule?.after), "only a CLAIM has a ref that begins with ~claim-, and nothing can be linked to it");
  check(!schedule?.noClaims || /^(DVP|DELIVER|RECEIVE)/.test(kind), `a ${kind} raises no market claim`);
  check(!schedule || !["CLAIM", "SHARE_CASH", "ASK_WITHDRAWAL", "SWEEP", "TAKE_OVER"].includes(kind), `${kind} has no schedule`);
  if (terms.kind === "CLAIM") check(typeof terms.target === "object" && terms.record > 0n, "a CLAIM names its record time and its trade's sender");
  if (terms.kind === "SHARE_CASH") check(terms.from.member === terms.to.member, "both accounts must be the sender's");
  if (terms.kind === "ASK_WITHDRAWAL" || terms.kind === "SWEEP") {
    const { from, to } = terms;
    check(to.account === "WITHDRAWALS" && !(from.member === to.member && from.account === to.account), "to must be withdrawalsOf(the cash agent), and not the same as from");
  }
}
