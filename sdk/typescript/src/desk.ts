// "If unsure, send it again": docs/refs.md.
//
// The ledger forgets old refs, and yet must never use one twice. So it takes a ref that it may have forgotten only if the signers
// vouch, in `checked`, that the ref is not in their history. A Desk vouches only for what that history proves. Whatever a node
// says, it can at most make the desk read the history.

import { copyAlone } from "./calls.js";
import type { Reason } from "./errors.js";
import { type Signer, madeUpAt, sender } from "./instruction.js";
import { type Nodes, answered, graceMs } from "./nodes.js";
import { type Order, nameOf, namesOf } from "./order.js";
import { Outbox } from "./outbox.js";
import { Polling } from "./polling.js";
import { type Ending, type Receipt, isInherited, usedItsRef } from "./receipt.js";
import { Scans, type Watch } from "./scans.js";
import { signOrders } from "./signing.js";
import { type Referee, Submission } from "./submission.js";
import { unlessAborted } from "./transport.js";
import type { Speaker } from "./trust.js";
import { UsedRefs } from "./used.js";
import { check, fromBase64 } from "./wire.js";

const witnessedBlocks = 2048;

/** A Desk sees each order through to its ending. */
export class Desk implements Referee {
  private readonly outbox: Outbox;
  private readonly polling: Polling;
  private readonly used = new Map<bigint, UsedRefs>();
  /** The scans, by the key that reads them. They, and all other reading, end with the last order, so that a program can exit. */
  private readonly scans = new Map<string, Scans>();
  private reading = new AbortController();
  /** How to fail each call that is under way, if the client stops. */
  private readonly calls = new Set<(reason: unknown) => void>();
  private readonly stop = () => this.calls.forEach((fail) => fail(this.nodes.stopped.reason));
  /** The orders whose refs a node has just called used, by node and sender. */
  private readonly saidUsed = new Map<string, Order[]>();
  /** The receipts by a retired table that nodes have shown for an order. */
  private readonly shown = new WeakMap<Order, Map<string, { speaker: Speaker; answer: Receipt }>>();
  /** The blocks that were verified when they were new, the oldest first. They stay true, whoever has their table's keys later. */
  private readonly witnessed = new Set<string>();

  constructor(private readonly nodes: Nodes) {
    this.outbox = new Outbox(nodes.line.length, (orders, pair) => this.send(orders, pair));
    this.polling = new Polling(nodes, ({ order }, receipt, speaker) => this.judge(order, receipt, speaker));
  }

  async carryOut(order: Order): Promise<Ending> {
    const leave = this.enter((reason) => order.fail(reason));
    if (this.mustVouchForDraft(order)) this.vouchForDraft(order).then(() => this.outbox.add(order), (error) => order.fail(error));
    else this.outbox.add(order);
    try {
      return await order.ending;
    } finally {
      leave();
    }
  }

  /** enter notes a call, and gives what to do once it has ended. */
  private enter(fail: (reason: unknown) => void): () => void {
    this.nodes.stopped.throwIfAborted();
    if (this.calls.add(fail).size === 1) this.nodes.stopped.addEventListener("abort", this.stop);
    return () => this.calls.delete(fail) && this.calls.size === 0 && this.stopReading();
  }

  private stopReading(): void {
    this.nodes.stopped.removeEventListener("abort", this.stop);
    this.reading.abort(answered);
    this.reading = new AbortController();
    this.scans.clear();
  }

  /** mustVouchForDraft is true if the sender is to sign a `checked` that someone else has chosen. */
  private mustVouchForDraft(order: Order): boolean {
    const { terms, checked } = order.instruction;
    return order.fixed && checked !== madeUpAt(terms.ref) && order.unsigned.includes(order.sender!);
  }

  private async vouchForDraft(order: Order): Promise<void> {
    const [{ terms, checked }, proven] = [order.instruction, await this.lookUp(order)];
    check(checked > madeUpAt(terms.ref), "checked must be at least the height in the ref");
    const [claimed, shown] = [checked, proven.checked].map((each) => this.nodes.verifier.history.heightOf(each));
    check(claimed <= shown, `checked claims that the ref was unused up to height ${claimed}, and your history shows that only up to ${shown}`);
  }

  private async send(orders: Order[], pair: number): Promise<void> {
    this.nodes.followTable();
    const [signed, unsigned] = [true, false].map((whole) => orders.filter((order) => !order.ended && (order.unsigned.length === 0) === whole));
    for (const order of unsigned) if (!order.fixed) this.raiseChecked(order);
    const copies = unsigned.length > 0 ? await signOrders(this.nodes.verifier.genesis.chainId, unsigned, this.nodes.verifier.history.latest.version) : [];
    await new Submission(this.nodes, this, [...signed.map(copyAlone), ...copies], pair).run();
  }

  /** raiseChecked gives an order the highest `checked` that the desk can vouch for. */
  private raiseChecked({ instruction }: Order): void {
    const known = this.used.get(sender(instruction.terms))?.find(instruction.terms.ref);
    if (known?.uses.length === 0 && known.checked > instruction.checked) instruction.checked = known.checked;
  }

  judge(order: Order, receipt: Receipt, speaker: Speaker): boolean {
    // The chain before a migration could use a ref twice, so one use there hides no other.
    if (!order.isBoundBy(receipt) || isInherited(this.nodes.verifier.genesis, receipt)) return false;
    if (this.mayBeForged(order, receipt) && !(this.isShownByCredible(order, receipt, speaker) && (!order.reader || order.lacksHistory))) return false;
    this.witness(receipt);
    const wasOpen = order.step !== undefined;
    order.take(receipt);
    if (order.step && !wasOpen && !order.ended) this.follow(order, receipt.block.height);
    return true;
  }

  /** A table signs no block that is dated after its retirement. So if a block is as new as the order, its table was in force until just now. */
  private mayBeForged(order: Order, { block, file }: Receipt): boolean {
    return this.nodes.isByRetiredTable(block) && block.timeMs < order.submittedAtMs - this.toleranceMs && !this.witnessed.has(file.block_hash);
  }

  private get toleranceMs(): number {
    return this.nodes.verifier.history.latest.parameters.clock_tolerance_ms;
  }

  /** To a slow clock an old block looks new, so a block from the future ends the trust in all that came before it. */
  private witness({ block, file }: Receipt): void {
    const ageMs = Date.now() - Number(block.timeMs);
    if (ageMs < -this.toleranceMs) this.witnessed.clear();
    else if (ageMs <= this.toleranceMs && !this.nodes.isByRetiredTable(block)) this.witnessed.add(file.block_hash);
    if (this.witnessed.size > witnessedBlocks) this.witnessed.delete(this.witnessed.values().next().value!);
  }

  /** isShownByCredible notes who has shown a receipt. It stands in for the history, for a caller with no key that may read that. */
  private isShownByCredible(order: Order, answer: Receipt, speaker: Speaker): boolean {
    const shown = (this.shown.get(order) ?? new Map<string, { speaker: Speaker; answer: Receipt }>()).set(speaker.node, { speaker, answer });
    this.shown.set(order, shown);
    const isSame = ({ file }: Receipt) => file.block_hash === answer.file.block_hash && file.inclusion === answer.file.inclusion;
    return this.nodes.trust.credible([...shown.values()].filter((each) => isSame(each.answer)).map((each) => each.speaker));
  }

  private follow(order: Order, height: bigint): void {
    if (order.reader) this.watch(order, height, height);
    else void this.poll(order);
  }

  /** poll signs an order by itself, if it was sent in an envelope. */
  private async poll(order: Order): Promise<void> {
    const copies = order.unsigned.length > 0 ? await signOrders(this.nodes.verifier.genesis.chainId, [order], this.nodes.verifier.history.latest.version) : [copyAlone(order)];
    for (const copy of copies) this.polling.add(copy);
  }

  private watch(order: Order, from: bigint, through: bigint, absent?: Watch["absent"], failed: Watch["failed"] = (error) => this.doWithout(order, error)): void {
    const reader = order.reader!;
    const key = `${reader.member} ${reader.keyVersion}`;
    if (order.ended) return;
    if (!this.scans.has(key)) this.scans.set(key, new Scans(this.nodes, reader, this.reading.signal));
    this.scans.get(key)!.add({ order, from, through, absent, failed });
  }

  /** doWithout goes on without the history, which may be pruned, or closed to a key that has been replaced. */
  private doWithout(order: Order, error: unknown): void {
    const shown = order.lacksHistory ? [] : [...(this.shown.get(order)?.values() ?? [])];
    order.lacksHistory = true;
    this.endInquiry(order, error);
    for (const { answer, speaker } of shown) this.judge(order, answer, speaker);
  }

  private endInquiry(order: Order, error: unknown): void {
    [order.inquiring, order.deadEnd] = [false, error instanceof Error ? error.message : String(error)];
    if (order.step && !order.ended) void this.poll(order);
  }

  refer(order: Order, reason: Reason, node: string): void {
    if (order.inquiring || order.deadEnd) return;
    if (!order.reader) return this.doWithout(order, "to look in the history takes the key of the sender, or of another party: use transfer");
    order.inquiring = true;
    if (reason !== "USED" || !order.sender) return void this.inquire(order, reason);
    const key = `${node} ${order.sender.member}`;
    if (!this.saidUsed.has(key)) queueMicrotask(() => void this.askForFirstUses(node, key));
    if (!this.saidUsed.get(key)?.push(order)) this.saidUsed.set(key, [order]);
  }

  sealFewer(order: Order, most: number): void {
    order.mostInEnvelope = most;
    order.instruction = { ...order.instruction, signatures: [] };
    this.outbox.add(order);
  }

  /** askForFirstUses is only a shortcut, which needs no archive. */
  private async askForFirstUses(node: string, key: string): Promise<void> {
    const [{ nodes }, orders, signal] = [this, this.saidUsed.get(key)!, AbortSignal.timeout(graceMs)];
    this.saidUsed.delete(key);
    try {
      const token = await nodes.token(orders[0].sender!, await nodes.numberOf(node, signal));
      const { statuses } = await nodes.call(node, "GetStatus", { refs: orders.map(({ instruction }) => instruction.terms.ref) }, signal, token);
      await nodes.proven(node, signal, () => orders.forEach((order, i) => {
        const proof = statuses[i].receipt || statuses[i].stepReceipt;
        const first = proof && nodes.verifier.verifyCompact(fromBase64(proof));
        if (first && usedItsRef(nodes.verifier.genesis, first) && namesOf(first.instruction).includes(nameOf(order.instruction.terms))) this.judge(order, first, { node });
      }));
    } catch {
      // The history has them too.
    }
    for (const order of orders) if (!order.ended && !order.step) void this.inquire(order, "USED");
  }

  /** inquire reads as little as it can. A cosigner's history has no keys of the sender's refs, and a made-up ref says where to start. */
  private async inquire(order: Order, reason: Reason): Promise<void> {
    const [{ terms, checked }, { history }] = [order.instruction, this.nodes.verifier];
    const absent = (height: bigint) => this.takeAbsence(order, reason, history.checkedAt(height));
    const inKeys = () => this.inquireInKeys(order, reason);
    if (!order.sender) return this.watch(order, history.heightOf(checked) + 1n, 0n, absent);
    if (madeUpAt(terms.ref) > 0n) return this.watch(order, history.heightOf(madeUpAt(terms.ref)) + 1n, 0n, absent, (error) => (order.step ? this.doWithout(order, error) : inKeys()));
    await inKeys();
  }

  private async inquireInKeys(order: Order, reason: Reason): Promise<void> {
    if (order.ended) return;
    try {
      const found = await this.lookUp(order);
      if (found.uses.length > 0) this.watch(order, found.uses[0], found.uses.at(-1)!);
      else this.takeAbsence(order, reason, found.checked);
    } catch (error) {
      this.doWithout(order, error);
    }
  }

  private async lookUp(order: Order): Promise<{ uses: bigint[]; checked: bigint }> {
    return this.findUses(order.sender!, order.instruction.terms.ref, () => !order.ended && !order.step);
  }

  private async findUses(signer: Signer, ref: string, wanted: () => boolean): Promise<{ uses: bigint[]; checked: bigint }> {
    const used = this.used.get(signer.member) ?? new UsedRefs(this.nodes, signer.member);
    this.used.set(signer.member, used);
    await used.catchUp(signer, this.reading.signal, wanted);
    return used.find(ref);
  }

  /** checkedOf gives the `checked` that the signer's history proves of one of its refs. */
  async checkedOf(signer: Signer, ref: string, signal: AbortSignal): Promise<bigint> {
    const leave = this.enter(() => {}); // Its reading fails by itself.
    try {
      return (await unlessAborted(this.findUses(signer, ref, () => !signal.aborted), signal)).checked;
    } finally {
      leave();
    }
  }

  /** takeAbsence has an order signed again, now that its ref is proven unused up to a height. If that gains nothing, the node was ahead of us, or lied. */
  private takeAbsence(order: Order, reason: Reason, checked: bigint): void {
    order.inquiring = false;
    if (order.ended || order.step) return;
    if (!order.sender) return this.endInquiry(order, "your own history has no answer yet, and only the sender can look further");
    if (reason !== "CHECK_HISTORY" || checked <= order.instruction.checked) return;
    if (order.fixed) return this.endInquiry(order, "the ref is unused, but every signer must sign a new copy");
    order.instruction = { ...order.instruction, checked, signatures: [] };
    this.outbox.add(order);
  }
}
