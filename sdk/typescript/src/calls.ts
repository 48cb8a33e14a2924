// The Submit calls that are under way for some instructions, at most one at each node.

import { dispatch } from "./dispatch.js";
import { type Rejection, parseRejection } from "./errors.js";
import { encodeInstruction } from "./instruction.js";
import { type Nodes, answered, graceMs, restMs } from "./nodes.js";
import type { Order } from "./order.js";
import type { Receipt } from "./receipt.js";
import { unlessAborted } from "./transport.js";
import type { Speaker } from "./trust.js";
import { check, fromBase64, toBase64 } from "./wire.js";

/** An Envelope is in base64, and may be one instruction that is signed alone. It can only be sent whole. */
export interface Envelope { encoded: string; count: number; sentAtMs: bigint }

/** A Copy is one signing of an order. */
export interface Copy { order: Order; envelope: Envelope; index: number }

/** copyAlone is for an order that has all its signatures. */
export const copyAlone = (order: Order): Copy => ({ order, envelope: { encoded: toBase64(encodeInstruction(order.instruction)), count: 1, sentAtMs: BigInt(order.submittedAtMs) }, index: 0 });

/** A Hearer is told what a node says. A receipt has been verified, and has the copy's terms. */
export interface Hearer<Sent extends Copy> {
  receipt(copy: Sent, receipt: Receipt, speaker: Speaker): void;
  /** Its rejection is undefined if the node holds the copy. */
  word?(copy: Sent, rejection: Rejection | undefined, speaker: Speaker, finalHeight?: string): void;
}

/** regroup gives those of a failed call's copies that may do better in smaller calls. */
function regroup<Sent extends Copy>(copies: Sent[], failure: unknown): Sent[][] {
  const envelopes = [...new Set(copies.map(({ envelope }) => envelope))];
  const within = (start: number, end?: number) => envelopes.slice(start, end).flatMap((each) => copies.filter(({ envelope }) => envelope === each));
  const message = envelopes.length > 1 && failure instanceof Error ? failure.message : "";
  // Each block has its own proof of finality, which can have megabytes.
  if (/answer is too long|hold too much memory/.test(message)) return [within(0, envelopes.length >> 1), within(envelopes.length >> 1)];
  // A node that is behind answers only if it has every receipt that is asked for. So one, by chance, tries again alone.
  const chosen = Math.floor(Math.random() * envelopes.length);
  return message.startsWith("503 ") ? [within(chosen, chosen + 1)] : [];
}

export class Calls<Sent extends Copy> {
  readonly open = new Map<string, { speaker: Speaker; call: AbortController }>();
  private readonly restingUntil = new Map<string, number>();

  constructor(private readonly nodes: Nodes, private readonly hearer: Hearer<Sent>) {}

  /** free gives those of some nodes that may be called now. */
  free(nodes: string[]): string[] {
    const now = performance.now();
    return nodes.filter((node) => !this.open.has(node) && (this.restingUntil.get(node) ?? 0) <= now);
  }

  /** make gives what went wrong, if anything did. */
  async make(node: string, copies: Sent[][], waitMs: number): Promise<string | undefined> {
    const [call, speaker] = [new AbortController(), { node }];
    this.open.set(node, { speaker, call });
    this.restingUntil.set(node, performance.now() + restMs); // One that has waited needs no rest as well.
    try {
      await Promise.all(copies.map((some) => this.ask(speaker, some, waitMs, call)));
    } catch (error) {
      this.restingUntil.set(node, performance.now() + restMs);
      if (call.signal.reason === answered) return;
      this.nodes.search();
      return `${node}: ${error}`;
    } finally {
      call.abort(answered);
      this.open.delete(node);
    }
  }

  abort(): void {
    for (const { call } of this.open.values()) call.abort(answered);
  }

  /** ask waits for steps after the lowest of the orders' heights, so that it sleeps through no step that is new to one of them. */
  private async ask(speaker: Speaker, copies: Sent[], waitMs: number, call: AbortController): Promise<void> {
    const afterHeight = copies.map(({ order }) => order.step?.block.height ?? 0n).reduce((a, b) => (a < b ? a : b));
    const starts = new Map<Envelope, number>();
    const firsts: Sent[] = [];
    let count = 0;
    for (const copy of copies) {
      if (starts.has(copy.envelope)) continue;
      starts.set(copy.envelope, count);
      firsts.push(copy);
      count += copy.envelope.count;
    }
    const deadline = setTimeout(() => call.abort(), waitMs + graceMs);
    try {
      const sendings = firsts.map((copy) => (copy.order.step || !copy.order.dispatcher ? copy.envelope.encoded : dispatch(this.nodes, speaker.node, copy, call.signal)));
      const instructions = sendings.every((each) => typeof each === "string") ? sendings : await unlessAborted(Promise.all(sendings), call.signal);
      const request = { instructions, waitMs, stepsAfterHeight: String(afterHeight), sharedProofs: count > 1 };
      const sentAtMs = Math.min(...firsts.map(({ order }) => order.submittedAtMs));
      const { statuses, finals = [], finalHeight } = await this.nodes.call(speaker.node, "Submit", request, call.signal, undefined, (key) => (speaker.key = key), sentAtMs);
      const shared = this.sharedReceipts(finals);
      await this.nodes.proven(speaker.node, call.signal, () => copies.forEach((copy) => {
        const index = starts.get(copy.envelope)! + copy.index;
        this.hear(speaker, copy, statuses[index], shared.get(index), finalHeight);
      }));
    } catch (error) {
      clearTimeout(deadline);
      const smaller = regroup(copies, error);
      for (const some of smaller) await this.ask(speaker, some, waitMs, call); // in turn, or a liar could have many handshakes made at once
      if (smaller.length < 2) throw error;
    } finally {
      clearTimeout(deadline);
    }
  }

  /** sharedReceipts gives a way to each instruction's receipt. A proof is verified only if one of its receipts is needed. */
  private sharedReceipts(finals: any[]): Map<number, () => Receipt> {
    const ways = new Map<number, () => Receipt>();
    for (const { finality, shared: { indexes = [], count, places, leaves, hashes = "" } = {} as any } of finals) {
      let receipts: Receipt[];
      const verify = () => this.nodes.verifier.verifyShared(fromBase64(finality), { count, places, leaves: fromBase64(leaves), hashes: fromBase64(hashes) });
      indexes.forEach((index: number, i: number) => ways.set(index, () => (receipts ??= verify())[i]));
    }
    return ways;
  }

  private hear(speaker: Speaker, copy: Sent, status: any, shared?: () => Receipt, finalHeight?: string): void {
    const [{ ended, step }, proof] = [copy.order, status.receipt || status.stepReceipt];
    // The height has no proof, but a node that lies about it gains no more than by sending no step.
    if (ended || (step && status.stage === "STAGE_OPEN" && status.height === String(step.block.height))) return;
    const receipt = proof ? this.nodes.verifier.verifyCompact(fromBase64(proof)) : shared?.();
    if (!receipt) return this.hearer.word?.(copy, rejectionIn(status), speaker, finalHeight);
    check(copy.order.hasTermsOf(receipt), "the receipt is for other terms");
    this.hearer.receipt(copy, receipt, speaker);
  }
}

/** saidUsed stands for the word of a node that calls a ref used, and gives no receipt that counts. */
export const saidUsed: Rejection = { reason: "USED", field: "ref", problem: "has been used, and the relays have no receipt that counts without the history" };

function rejectionIn({ stage, rejection }: any): Rejection | undefined {
  if (stage === "STAGE_REJECTED") return parseRejection(rejection);
  return stage === "STAGE_FINAL" || stage === "STAGE_OPEN" ? saidUsed : undefined;
}
