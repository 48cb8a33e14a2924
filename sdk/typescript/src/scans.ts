// Finding instructions' receipts in a member's history: those of old refs, and the later steps and endings of open trades.
//
// However many trades are open, one stream follows them all, and nothing is sent while nothing happens. A scan that starts in the
// past runs by itself, so that it holds up no other, and hands its watches over once it has caught up with one.

import { NotCarriedOut } from "./errors.js";
import type { Cursor, FeedPage } from "./feed.js";
import type { Signer } from "./instruction.js";
import type { Nodes } from "./nodes.js";
import { type Order, nameOf, namesOf } from "./order.js";
import { type Receipt, usedItsRef } from "./receipt.js";
import { FeedReader } from "./sources.js";

/** A scan jumps over a stretch of more heights than this, if no watch needs it. */
const maxIdleHeights = 64n;

/** A Watch looks for one order's receipts. */
export interface Watch {
  order: Order;
  /** It reads from one height, and gives no answer before it has read another. */
  from: bigint;
  through: bigint;
  /** It ends with one of these, unless the order ends: the history has nothing up to a height, or can't be read. */
  absent?(height: bigint): void;
  failed(error: unknown): void;
  best?: Receipt;
  /** Some outcomes were only hashes, as for a user who is limited to some accounts. Then the history can't show that there is no receipt. */
  blind?: boolean;
}

interface Scan { watches: Map<string, Watch[]>; last?: FeedPage }

/** rank chooses between the uses of a ref, of which there can be several from before a migration: ours first, and then one that moved something. */
function rank(receipt: Receipt, order: Order): number {
  const hasMoved = receipt.status === "final" && (receipt.outcome === "settled" || receipt.progress?.total.quantity || receipt.progress?.total.amount);
  return (order.hasTermsOf(receipt) ? 2 : 0) + (hasMoved ? 1 : 0);
}

/** conclude acts on what a watch has found by the end of a page, and reports whether the watch is over. */
function conclude(watch: Watch, { complete, atHead, withheld }: FeedPage): boolean {
  watch.blind ||= withheld.length > 0;
  const { order, best } = watch;
  if (order.ended || complete.height < watch.through) return order.ended;
  const pastExpiry = complete.timeMs > order.instruction.expiry;
  if (best && best !== order.step && (best.status === "open" ? atHead : pastExpiry || order.isBoundBy(best))) {
    order.take(best);
    watch.best = order.step;
  }
  if (!best && !order.step && !order.sender && !watch.blind && pastExpiry) order.end(new NotCarriedOut());
  if (order.ended || !atHead || (order.step && !watch.blind)) return order.ended;
  if (watch.blind) watch.failed("the history is not all open to this user");
  else watch.absent?.(complete.height);
  return true;
}

function addTo({ watches }: Scan, watch: Watch): void {
  const name = nameOf(watch.order.instruction.terms);
  watches.set(name, [...(watches.get(name) ?? []), watch]);
}

const watchesOf = ({ watches }: Scan): Watch[] => [...watches.values()].flat();
const startOf = (scan: Scan): bigint => watchesOf(scan).map(({ from }) => from).reduce((a, b) => (a < b ? a : b));

/** Scans are all those that one key reads. */
export class Scans {
  private readonly running = new Set<Scan>();
  /** The scan that is about to start, so that watches which come together share it. */
  private forming?: Scan;

  constructor(private readonly nodes: Nodes, private readonly signer: Signer, private readonly signal: AbortSignal) {}

  add(watch: Watch): void {
    const isNear = ({ last }: Scan) => last?.atHead && last.complete.height < watch.from;
    addTo([...this.running].find(isNear) ?? (this.forming ??= this.start()), watch);
  }

  private start(): Scan {
    const scan: Scan = { watches: new Map() };
    setTimeout(async () => {
      this.forming = undefined;
      this.running.add(scan);
      try {
        for (let from: Cursor | undefined; scan.watches.size > 0;) from = await this.read(scan, from);
      } catch (error) {
        for (const { failed } of watchesOf(scan)) failed(error);
      }
      this.running.delete(scan);
    });
    return scan;
  }

  /**
   * read returns when the scan has no watches left, or should jump. Without a cursor it reads the past, at one proof for each page,
   * and gives a cursor when it reaches the head. From there, each outcome comes with the receipt of its own block.
   */
  private async read(scan: Scan, cursor?: Cursor): Promise<Cursor | undefined> {
    const from = cursor ?? { height: startOf(scan) };
    const options = { from, detail: cursor ? "receipts" : "outcomes", follow: true, signal: this.signal } as const;
    for await (const page of new FeedReader(this.nodes, this.signer, options).pages()) {
      if (page.complete.height < from.height! - 1n) continue; // The node has yet to reach the start.
      for (const { receipt } of page.outcomes) {
        for (const watch of namesOf(receipt.instruction).flatMap((name) => scan.watches.get(name) ?? [])) this.consider(watch, receipt);
      }
      for (const [name, watches] of scan.watches) {
        const left = watches.filter((watch) => !conclude(watch, page));
        if (left.length > 0) scan.watches.set(name, left);
        else scan.watches.delete(name);
      }
      scan.last = undefined;
      const twin = [...this.running].find(({ last }) => last?.next.number === page.next.number);
      if (twin) for (const watch of watchesOf(scan)) addTo(twin, watch);
      if (twin) scan.watches.clear();
      if (scan.watches.size === 0 || (!page.atHead && startOf(scan) > page.complete.height + maxIdleHeights)) return;
      scan.last = page;
      if (page.atHead && !cursor) return page.next;
    }
  }

  private consider(watch: Watch, receipt: Receipt): void {
    const { order, best } = watch;
    if (!usedItsRef(this.nodes.verifier.genesis, receipt) || (!order.sender && !order.hasTermsOf(receipt))) return;
    if (!best || rank(receipt, order) >= rank(best, order)) watch.best = receipt;
  }
}
