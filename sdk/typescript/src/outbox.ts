// A call costs a connection and a handshake, which take longer than checking a receipt. So orders that come at about the same time share one.

import { fieldsOf } from "./instruction.js";
import type { Order } from "./order.js";

/** The first order leaves at once, and those that follow it within this time leave together. */
const gatherMs = 50;
/** These keep a request under a node's limits. An order weighs 1 for up to 750 bytes. */
const [maxWeight, bytesPerWeight] = [1024, 750];
/** A node lets one address wait for so many outcomes. The rest of a backlog stays here, unsigned. */
const maxOutstanding = 8192;

function weightOf({ instruction: { terms, signatures }, signers }: Order): number {
  const paths = signatures.reduce((sum, { path }) => sum + (path?.length ?? 0), 0);
  return Math.ceil((500 + 100 * Math.max(signers.length, signatures.length) + paths + (fieldsOf(terms).amendment?.length ?? 0)) / bytesPerWeight);
}

/** An Outbox lets orders leave in the order of their coming. */
export class Outbox {
  private readonly waiting: Order[] = [];
  private outstanding = 0;
  private gathering = false;

  /** send returns once its orders need no more sending. */
  constructor(private readonly send: (orders: Order[]) => Promise<void>) {}

  add(order: Order): void {
    this.waiting.push(order);
    if (!this.gathering) this.gather();
  }

  private gather(): void {
    this.gathering = this.waiting.length > 0;
    if (!this.gathering) return;
    const isFull = this.outstanding + Math.min(maxWeight, this.waiting.length) > maxOutstanding;
    if (!isFull) void this.depart();
    setTimeout(() => this.gather(), !isFull && this.waiting.length > 0 ? 0 : gatherMs);
  }

  private async depart(): Promise<void> {
    let [count, weight] = [0, 0];
    while (count < this.waiting.length && (weight += weightOf(this.waiting[count])) <= maxWeight) count++;
    this.outstanding += count;
    await this.send(this.waiting.splice(0, count));
    this.outstanding -= count;
  }
}
