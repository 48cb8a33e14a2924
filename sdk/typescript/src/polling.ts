// Following open trades without a key. No history can be read then, so the client sends them all again and again.

import { Calls, type Copy, type Hearer } from "./calls.js";
import { putLast } from "./followers.js";
import { type Nodes, waitMs } from "./nodes.js";

/** A call returns only when all its trades have news, so an ending may be held up this long. In an outage, a block leaves 4 s of the promised 10. */
const minWaitMs = 2_500;
/** Each trade's step comes back in every answer. This wait for each keeps those from taking the whole thread. */
const waitPerTradeMs = 1;
const tradesPerCall = 256;
const tickMs = 500;

export class Polling {
  private copies: Copy[] = [];
  private readonly calls: Calls<Copy>;
  private ticker?: ReturnType<typeof setInterval>;
  /** The node that has the extra call. It is a steady one if all are. */
  private other = "";

  constructor(private readonly nodes: Nodes, receipt: Hearer<Copy>["receipt"]) {
    this.calls = new Calls(nodes, { receipt });
  }

  add(copy: Copy): void {
    this.copies.push(copy);
    this.ticker ??= setInterval(() => this.tick(), tickMs);
  }

  /**
   * tick adds steady nodes while all that are to send the endings may be withholding them. It adds one other in any case,
   * since the table may have changed, and only a node that sends a newer receipt would show that.
   */
  private tick(): void {
    this.copies = this.copies.filter(({ order }) => !order.ended);
    if (this.copies.length === 0) return this.stop();
    const [{ open }, { steady, inTurn }] = [this.calls, this.nodes.followers];
    for (const node of this.calls.free(steady)) {
      if (open.size >= 2 && this.nodes.trust.credible([...open.values()].map(({ speaker }) => speaker))) break;
      void this.call(node);
    }
    if ([...open.keys()].some((node) => node === this.other || !steady.includes(node))) return;
    const spare = this.calls.free(inTurn);
    this.other = spare.find((node) => !steady.includes(node)) ?? spare[0] ?? "";
    if (this.other) void this.call(this.other);
  }

  private stop(): void {
    clearInterval(this.ticker);
    this.ticker = undefined;
    this.calls.abort();
  }

  /** call leaves a node that has answered where it is in the line. Otherwise the silent ones would collect at the front. */
  private async call(node: string): Promise<void> {
    const { copies, nodes: { followers, line } } = this;
    const parts = Array.from({ length: Math.ceil(copies.length / tradesPerCall) }, (_, i) => copies.slice(i * tradesPerCall, (i + 1) * tradesPerCall));
    if (await this.calls.make(node, parts, Math.min(waitMs, Math.max(minWaitMs, copies.length * waitPerTradeMs)))) {
      followers.failed(node);
      putLast(line, node);
    } else followers.answered(node);
    if (node === this.other) this.other = "";
    this.tick();
  }
}
