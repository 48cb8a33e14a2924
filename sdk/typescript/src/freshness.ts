// A read is fresh, or it fails: docs/trust.md. A node that is cut off can't know it, but no block opens before an interval
// after its parent's time. So a final block whose successor was not yet due when the read began has all that was confirmed by then.
// This machine's clock may be slow, so each read also has a node show a block that is fresh by its own.

import { Stale } from "./errors.js";
import type { FinalBlock } from "./finality.js";
import { type Nodes, answered, lagMs, sleep } from "./nodes.js";

/** Unless the chain has stalled, a block that is due is final within this time. */
const patienceMs = 10_000;

/** Freshness judges the blocks that one read may be true of. */
export class Freshness {
  /** By this machine's clock. It is 0 if any block will do. */
  readonly askedMs: number;

  constructor(private readonly nodes: Nodes, allowStale: boolean) {
    this.askedMs = allowStale ? 0 : Date.now();
  }

  private accepts(block?: FinalBlock): boolean {
    const { epoch, parameters } = this.nodes.verifier.history.latest;
    // After a block of any other electorate, the interval may have been another.
    const intervalMs = block?.electorate === 2 * epoch ? parameters.block_interval_ms : 0;
    return this.askedMs === 0 || (block !== undefined && block.timeMs + BigInt(intervalMs) > this.askedMs);
  }

  /** reach returns once the client has verified a fresh block, so that no older answer counts. It asks the nodes in turn, without waiting for a silent one. */
  async reach(signal?: AbortSignal, from = this.nodes.line, withinMs = patienceMs): Promise<void> {
    const [open, calls, lateAt] = [new Set<string>(), new AbortController(), performance.now() + withinMs];
    let [failure, wake]: [unknown, () => void] = [undefined, () => {}];
    let isFreshForNode = this.askedMs === 0;
    const isReached = () => isFreshForNode && this.accepts(this.nodes.newest);
    const ask = async (node: string) => {
      open.add(node);
      await this.nodes.learnNewest(node, calls.signal, {}, this.askedMs).then(() => (isFreshForNode = true), (error) => (failure = error));
      open.delete(node);
      if (isReached()) wake();
    };
    try {
      for (let turn = 0; !isReached(); turn++) {
        this.nodes.stopped.throwIfAborted();
        if (signal?.aborted || performance.now() >= lateAt) throw new Stale(this.nodes.newest, failure ?? signal?.reason);
        if (!open.has(from[turn % from.length])) void ask(from[turn % from.length]);
        await Promise.race([sleep(lagMs), new Promise<void>((resolve) => (wake = resolve))]);
        if (failure) this.nodes.search();
      }
    } finally {
      calls.abort(answered);
    }
  }
}
