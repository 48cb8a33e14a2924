// A call costs a connection and a handshake, which take longer than checking a receipt. So orders that come at about the same time share one.

import { fieldsOf } from "./instruction.js";
import type { Order } from "./order.js";

/** The first order leaves at once, and those that follow it within this time leave together. */
const gatherMs = 50;
/** These keep a request under a node's limits. An order weighs 1 for up to 750 bytes. */
const [maxWeight, bytesPerWeight] = [1024, 750];
/** A node lets one address wait for so many outcomes. So a backlog is spread over a few pairs of nodes. */
const [maxAwaited, maxPairs] = [8192, 4];
/** Further orders are sent ahead, and their receipts are asked for in turn. Beyond so many in all, they stay here, unsigned. */
const maxOutstanding = 65_536;

/** A Pair of nodes has the orders that have started there, and have had no receipt. */
class Pair {
  outstanding = 0;
  private awaited = 0;
  private readonly next: { count: number; admit: () => void }[] = [];

  hasRoomFor(count: number): boolean {
    return this.outstanding + count <= maxAwaited;
  }

  /** enter gives the turn to wait for, if there is no room now. */
  enter(count: number): Promise<void> | undefined {
    const hasRoom = this.hasRoomFor(count);
    this.outstanding += count;
    if (!hasRoom) return new Promise((admit) => this.next.push({ count, admit }));
    this.awaited += count;
  }

  leave(count: number): void {
    this.outstanding -= count;
    for (this.awaited -= count; this.next.length > 0 && this.awaited + this.next[0].count <= maxAwaited; this.next.shift()!.admit()) {
      this.awaited += this.next[0].count;
    }
  }
}

function weightOf({ instruction: { terms, signatures }, signers }: Order): number {
  const paths = signatures.reduce((sum, { path }) => sum + (path?.length ?? 0), 0);
  return Math.ceil((500 + 100 * Math.max(signers.length, signatures.length) + paths + (fieldsOf(terms).amendment?.length ?? 0)) / bytesPerWeight);
}

/** An Outbox lets orders leave in the order of their coming. */
export class Outbox {
  private readonly waiting: Order[] = [];
  private readonly pairs: Pair[];
  private gathering = false;

  /** send returns once its orders need no more sending. */
  constructor(nodes: number, private readonly send: (orders: Order[], pair: number, turn?: Promise<void>) => Promise<void>) {
    this.pairs = Array.from({ length: Math.max(1, Math.min(maxPairs, nodes >> 1)) }, () => new Pair());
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
    const pair = this.choose(Math.min(maxWeight, this.waiting.length));
    if (pair >= 0) void this.depart(pair);
    setTimeout(() => this.gather(), pair >= 0 && this.waiting.length > 0 ? 0 : gatherMs);
  }

  /** choose gives the first pair with room, or else the least busy, or -1 if no more may leave. */
  private choose(count: number): number {
    const [free, counts] = [this.pairs.findIndex((pair) => pair.hasRoomFor(count)), this.pairs.map(({ outstanding }) => outstanding)];
    return free >= 0 || counts.reduce((a, b) => a + b, count) > maxOutstanding ? free : counts.indexOf(Math.min(...counts));
  }

  private async depart(pair: number): Promise<void> {
    let [count, weight] = [0, 0];
    while (count < this.waiting.length && (weight += weightOf(this.waiting[count])) <= maxWeight) count++;
    await this.send(this.waiting.splice(0, count), pair, this.pairs[pair].enter(count));
    this.pairs[pair].leave(count);
  }
}
