// A call costs a connection and a handshake, which take longer than checking a receipt. So orders that come at about the same time share one.

import { fieldsOf } from "./instruction.js";
import type { Order } from "./order.js";

/** The first order leaves at once, and those that follow it within this time leave together. */
const gatherMs = 50;
/** These keep a request under a node's limits. An order weighs 1 for up to 750 bytes. */
const [maxWeight, bytesPerWeight] = [1024, 750];
/** A node lets one address wait for so many outcomes. So a backlog is spread over a few pairs of nodes, and the rest stays here, unsigned. */
const [maxOutstanding, maxPairs] = [8192, 4];

function weightOf({ instruction: { terms, signatures }, signers }: Order): number {
  const paths = signatures.reduce((sum, { path }) => sum + (path?.length ?? 0), 0);
  return Math.ceil((500 + 100 * Math.max(signers.length, signatures.length) + paths + (fieldsOf(terms).amendment?.length ?? 0)) / bytesPerWeight);
}

/** An Outbox lets orders leave in the order of their coming. */
export class Outbox {
  private readonly waiting: Order[] = [];
  /** How many orders have started at each pair of nodes, and have had no receipt. */
  private readonly outstanding: number[];
  private gathering = false;

  /** send returns once its orders need no more sending. */
  constructor(nodes: number, private readonly send: (orders: Order[], pair: number) => Promise<void>) {
    this.outstanding = Array(Math.max(1, Math.min(maxPairs, nodes >> 1))).fill(0);
  }

  add(order: Order): void {
    this.waiting.push(order);
    if (this.gathering) return;
    this.gathering = true;
    if (order.fixed) this.gather();
    else queueMicrotask(() => this.gather()); // So a whole loop's orders share a signature.
  }

  private gather(): void {
    this.gathering = this.waiting.length > 0;
    if (!this.gathering) return;
    const pair = this.outstanding.findIndex((count) => count + Math.min(maxWeight, this.waiting.length) <= maxOutstanding);
    if (pair >= 0) void this.depart(pair);
    setTimeout(() => this.gather(), pair >= 0 && this.waiting.length > 0 ? 0 : gatherMs);
  }

  private async depart(pair: number): Promise<void> {
    let [count, weight] = [0, 0];
    while (count < this.waiting.length && (weight += weightOf(this.waiting[count])) <= maxWeight) count++;
    this.outstanding[pair] += count;
    await this.send(this.waiting.splice(0, count), pair);
    this.outstanding[pair] -= count;
  }
}
