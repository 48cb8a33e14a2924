// Some instructions' tour of the nodes, until each has its first receipt. Sending them again is always safe, so it never asks why a node is slow.

import { Calls, type Copy, saidUsed } from "./calls.js";
import { Rejected, type Rejection, Undecided } from "./errors.js";
import { putLast } from "./followers.js";
import type { Instruction } from "./instruction.js";
import { type Nodes, copiesPerWait, tickMs, waitMs } from "./nodes.js";
import type { Order } from "./order.js";
import type { Receipt } from "./receipt.js";
import { type Speaker, unconfirmed } from "./trust.js";

/** So many make an envelope that finds room in any relay's express lane. */
const fewInstructions = 8;

/** A submission starts at two nodes, so that losing one costs no time. */
const firstCopies = 2;
const maxCopies = 16;
/** A call returns when all its instructions are done. One that is shared waits less, so that a slow one holds the others up little. */
const sharedWaitMs = 3_000;
/** For so long a node that has taken an instruction keeps the others' rejection from being the answer. */
const holdMs = 6_000;
/** For so long an instruction is sent again, if nodes say that it is ahead of their chain or their clock. */
const earlyMs = 30_000;

/** A Referee knows what receipts and the member's history say of refs. */
export interface Referee {
  /** judge passes a receipt on, and reports whether it counts. */
  judge(order: Order, receipt: Receipt, speaker: Speaker): boolean;
  /** refer is called when a node says that a ref is used, or may be. The node may be lying, so the tour goes on meanwhile. */
  refer(order: Order, reason: Rejection["reason"], node: string): void;
  /** sealFewer is called when an envelope is turned away whole: one of its instructions is malformed, or it may not go in a bulk lane, as if its member is suspended. */
  sealFewer(order: Order, most: number): void;
}

interface Sent extends Copy {
  instruction: Instruction;
  rejections?: Map<string, { speaker: Speaker; answer: Rejection }>;
}

const needsHistory = ({ reason }: Rejection): boolean => reason === "USED" || reason === "CHECK_HISTORY";
const isEarly = ({ reason }: Rejection): boolean => reason === "CHECKED_AHEAD" || reason === "SIGNED_AHEAD";
const isPending = ({ order, instruction }: Sent): boolean => !order.ended && !order.step && order.instruction === instruction;

export class Submission {
  private pending: Sent[];
  private readonly calls: Calls<Sent>;
  /** The nodes whose last call brought an answer. */
  private readonly answering = new Set<string>();
  private readonly checkFresh: (height?: string) => void;
  private readonly startedAt = performance.now();
  private waits = 0;
  private finish!: () => void;

  /** It starts at a pair of nodes in the line, counted from 0. */
  constructor(private readonly nodes: Nodes, private readonly referee: Referee, copies: Copy[], private readonly pair: number) {
    this.pending = copies.map(({ order, envelope, index }) => ({ order, envelope, index, instruction: order.instruction }));
    this.checkFresh = nodes.freshness();
    this.calls = new Calls<Sent>(nodes, {
      receipt: (copy, receipt, speaker) => referee.judge(copy.order, receipt, speaker) || this.reject(copy, saidUsed, speaker),
      word: (copy, rejection, speaker, height) => (rejection ? this.reject(copy, rejection, speaker, height) : copy.rejections?.delete(speaker.node)),
    });
  }

  /** run returns once each order has ended, has had a step, or is to be signed again. */
  async run(): Promise<void> {
    const finished = new Promise<void>((resolve) => (this.finish = resolve));
    const ticker = setInterval(() => this.tick(), tickMs);
    this.tick();
    await finished;
    clearInterval(ticker);
    this.calls.abort();
  }

  private tick(): void {
    const waitedMs = performance.now() - this.startedAt;
    for (const copy of this.pending) if (copy.rejections?.size && isPending(copy)) this.decide(copy, waitedMs);
    this.pending = this.pending.filter(isPending);
    if (this.pending.length === 0) return this.finish();
    if (waitedMs >= (this.waits + 1) * this.nodes.sendingPatienceMs) this.losePatience();
    const copies = Math.min(maxCopies, Math.max(firstCopies + copiesPerWait * this.waits, 1 + Math.floor(waitedMs / this.nodes.gapMs)));
    const line = this.nodes.sendingLine();
    line.push(...line.splice(0, firstCopies * this.pair));
    for (const node of this.calls.free(line).slice(0, Math.max(0, copies - this.calls.open.size - this.referrers()))) void this.call(node);
  }

  /** referrers counts the nodes that have sent every order to the history. That will most likely answer, so they are not replaced at once. */
  private referrers(): number {
    const asked = this.pending.every(({ order }) => order.inquiring) ? this.answering.size : 0;
    return Math.min(asked, maxCopies - firstCopies);
  }

  /**
   * losePatience leaves the calls open, but later instructions start elsewhere. Being first with the
   * receipt earns a node nothing, since one that hears the others and is not heard can be that.
   */
  private losePatience(): void {
    this.waits++;
    for (const node of this.calls.open.keys()) putLast(this.nodes.line, node);
  }

  private async call(node: string): Promise<void> {
    const failure = await this.calls.make(node, [this.pending], this.pending.length > 1 ? sharedWaitMs : waitMs);
    this.pending = this.pending.filter(isPending);
    if (this.pending.length === 0) return this.finish();
    if (failure) this.answering.delete(node);
    else this.answering.add(node);
    putLast(this.nodes.line, node);
    // A rejection says more than a node that is down.
    for (const { order, rejections } of this.pending) if (!rejections?.size) order.trouble = failure ?? `${node}: it is not final`;
  }

  private reject(copy: Sent, answer: Rejection, speaker: Speaker, finalHeight?: string): void {
    if (!isPending(copy)) return;
    if (needsHistory(answer)) this.referee.refer(copy.order, answer.reason, speaker.node);
    else this.checkFresh(finalHeight);
    (copy.rejections ??= new Map()).set(speaker.node, { speaker, answer });
    copy.order.trouble = `${speaker.node} says ${answer.reason}: ${answer.field}: ${answer.problem}`;
  }

  /**
   * decide stops trying what credible nodes reject. But a node that holds the instruction, or has yet to answer, may be about
   * to settle it. It has that chance for holdMs, or liars could hold the answer back for ever by saying nothing.
   */
  private decide({ order, envelope, rejections }: Sent, waitedMs: number): void {
    const hasRejected = (node: string) => rejections!.has(node);
    if (order.inquiring || (waitedMs < holdMs && ![...this.calls.open.keys(), ...this.answering].every(hasRejected))) return;
    const said = [...rejections!.values()].filter(({ answer }) => (needsHistory(answer) ? order.deadEnd : !isEarly(answer) || waitedMs >= earlyMs));
    const agreed = this.nodes.trust.agreed(said, ({ reason, field }) => `${reason} ${field}`);
    const most = agreed?.field === "dispatch" ? fewInstructions : 1;
    if (agreed?.reason === "MALFORMED" && envelope.count > most) this.referee.sealFewer(order, most);
    else if (agreed) order.end(new Rejected(agreed.field, needsHistory(agreed) ? `${agreed.problem}; ${order.deadEnd}` : agreed.problem, agreed.reason));
    else if (said.length === rejections!.size && this.nodes.line.every(hasRejected)) order.end(new Undecided(`${unconfirmed}; ${order.trouble}`));
  }
}
