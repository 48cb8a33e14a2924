// Signing the orders that leave together. Those with the same keys share envelopes, which costs the desk and the network far less.

import { type Copy, copyAlone } from "./calls.js";
import { seal } from "./envelope.js";
import { type Signer, addSignatures, inSigningOrder, signingOf } from "./instruction.js";
import type { Order } from "./order.js";
import { toBase64 } from "./wire.js";

const keysOf = ({ instruction, signers }: Order): Signer[] => inSigningOrder(instruction.terms, signers);

/** signOrders ends any order whose key throws. */
export async function signOrders(chainId: Uint8Array, orders: Order[], version: number): Promise<Copy[]> {
  const [numbers, groups] = [new Map<Signer, number>(), new Map<string | Order, Order[]>()];
  for (const order of orders) {
    const name = order.fixed ? order : keysOf(order).map((key) => numbers.get(key) ?? numbers.set(key, numbers.size).get(key)).join();
    if (!groups.get(name)?.push(order)) groups.set(name, [order]);
  }
  const signGroup = (group: Order[]) => (group[0].fixed ? cosign(chainId, group[0]) : sealInParts(chainId, group, version)).catch((error) => {
    for (const order of group) order.fail(error);
    return [];
  });
  return (await Promise.all(Array.from(groups.values(), signGroup))).flat();
}

async function cosign(chainId: Uint8Array, order: Order): Promise<Copy[]> {
  order.instruction = await addSignatures(chainId, order.instruction, order.unsigned, BigInt(order.submittedAtMs));
  return [copyAlone(order)];
}

async function sealInParts(chainId: Uint8Array, orders: Order[], version: number): Promise<Copy[]> {
  const most = Math.min(orders.length, ...orders.map((order) => order.mostInEnvelope));
  const copies: Copy[] = [];
  const seen = new Set<Order>();
  for (const [datedMs, part] of byTime(orders, version)) {
    for (let first = 0; first < part.length; first += most) copies.push(...await sealOrders(chainId, part.slice(first, first + most), datedMs));
  }
  return copies.filter(({ order }) => !seen.has(order) && seen.add(order));
}

/** How much later than its submission a release may be dated. Only a backlog keeps orders for longer. */
const releaseSlackMs = 1000;
/** The protocol version from which a release lifts no hold that was signed after it. */
const holdsAreDatedFrom = 5;

/**
 * byTime parts orders so that no release gets a much later order's time, with which it could lift a hold that came meanwhile.
 * Parts may arrive in any order, so all that is about one trade stays in the earliest. But if the ledger goes by the times of holds,
 * a later one needs its own, and whichever comes first, the trade ends on hold. It then follows repeats of the trade's other orders
 * and unreleased holds, so that it passes none of them. Each part has the latest time that it may give.
 */
export function byTime(orders: Order[], version: number): [number, Order[]][] {
  const spans = [{ untilMs: Infinity, orders: [] as Order[] }];
  const spanOf = new Map<string, (typeof spans)[number]>();
  const othersOf = new Map<string, Order[]>();
  for (const order of orders) {
    const { terms } = order.instruction;
    if (order.submittedAtMs > spans[spans.length - 1].untilMs) spans.push({ untilMs: Infinity, orders: [] });
    const target = "target" in terms ? terms.target : undefined;
    const subject = (typeof target === "object" ? target.ref : target) || terms.ref;
    const [last, others] = [spans[spans.length - 1], othersOf.get(subject) ?? []];
    const span = terms.kind === "HOLD" && version >= holdsAreDatedFrom ? last : spanOf.get(subject) ?? last;
    span.orders.push(...(span === spanOf.get(subject) ? [] : others), order);
    spanOf.set(subject, span);
    if (terms.kind === "RELEASE") othersOf.set(subject, others.filter((other) => other.instruction.terms.kind !== "HOLD"));
    else othersOf.set(subject, others).get(subject)!.push(order);
    if (terms.kind === "RELEASE") span.untilMs = Math.min(span.untilMs, order.submittedAtMs + releaseSlackMs);
  }
  return spans.map(({ untilMs, orders: part }) => [untilMs, part]);
}

/** sealOrders gives the time at which the last was submitted, or datedMs. A later one would keep a desk with a fast clock waiting afresh for each copy. */
async function sealOrders(chainId: Uint8Array, orders: Order[], datedMs: number): Promise<Copy[]> {
  const [keys, lastMs] = [keysOf(orders[0]), Math.max(...orders.map(({ submittedAtMs }) => submittedAtMs))];
  const signatures = keys.map((key) => signingOf(key, BigInt(Math.min(lastMs, datedMs))));
  let next = 0;
  return (await seal(chainId, orders.map(({ instruction }) => ({ ...instruction, signatures })), keys)).flatMap(({ bytes, count }) => {
    const envelope = { encoded: toBase64(bytes), count, sentAtMs: BigInt(lastMs) };
    return Array.from({ length: count }, (_, index) => ({ order: orders[next++], envelope, index }));
  });
}
