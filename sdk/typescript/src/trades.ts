// The listing of open trades: docs/api.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { type Body, decodeBody } from "./instruction.js";
import type { StepName } from "./receipt.js";
import type { Movement, Sides } from "./schedule.js";
import { fromBase64, join, sized, toBase64, u8, varint } from "./wire.js";

/** An OpenTrade is an instruction that has had a step and no ending. Of a matched trade, it is the member's own side. */
export interface OpenTrade {
  instruction: Body;
  /** Why it is open. */
  step: StepName;
  settled: Movement;
  /** It is a repo that has opened, and the step is its closing leg's. */
  closing: boolean;
  heldBy: Sides;
  cancellationRequestedBy: Sides;
  /** It lapses after this time. A match may put that off. */
  lapseMs: bigint;
  /** What settles, if this is a buyer's side that was matched with another amount. */
  sellersAmount?: bigint;
  /** Where the cash of the member's own from or to account moves, if that is another account. */
  fromCashAccount?: string;
  toCashAccount?: string;
}

const sidesOf = (name?: string): Sides => (({ SIDES_FROM: "from", SIDES_TO: "to", SIDES_BOTH: "both" }) as Record<string, Sides>)[name ?? ""] ?? "neither";

export const parseOpenTrade = (listed: Record<string, any>): OpenTrade => ({
  instruction: decodeBody(fromBase64(listed.body)),
  step: listed.step,
  settled: { quantity: BigInt(listed.settledQuantity ?? 0), amount: BigInt(listed.settledAmount ?? 0) },
  closing: listed.closing ?? false,
  heldBy: sidesOf(listed.heldBy),
  cancellationRequestedBy: sidesOf(listed.cancellationRequestedBy),
  lapseMs: BigInt(listed.lapseMs),
  ...(listed.sellersAmount > 0 && { sellersAmount: BigInt(listed.sellersAmount) }),
  ...(listed.fromCashAccount && { fromCashAccount: listed.fromCashAccount }),
  ...(listed.toCashAccount && { toCashAccount: listed.toCashAccount }),
});

/** digestOf gives what a node sends in place of these trades, if it is asked for only a digest. */
export function digestOf(listed: Record<string, any>[]): string {
  const sum = sha256.create();
  const sides = (name?: string) => ["neither", "from", "to", "both"].indexOf(sidesOf(name));
  for (const each of listed) {
    const numbers = [each.settledQuantity, each.settledAmount, sides(each.heldBy), sides(each.cancellationRequestedBy), each.lapseMs, each.sellersAmount];
    const cash = each.fromCashAccount || each.toCashAccount ? [sized(each.fromCashAccount ?? ""), sized(each.toCashAccount ?? "")] : [];
    sum.update(join([sized(fromBase64(each.body ?? "")), sized(each.step ?? ""), ...numbers.map((number) => varint(BigInt(number ?? 0))), u8((each.closing ? 1 : 0) + (cash.length > 0 ? 2 : 0)), ...cash]));
  }
  return toBase64(sum.digest());
}
