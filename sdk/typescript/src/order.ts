// One instruction, from when the client is given it until its ending.

import { RefUsed, Undecided } from "./errors.js";
import { type Body, type Instruction, type Signer, type Terms, encodeTerms, fieldsOf, sender } from "./instruction.js";
import type { Ending, Receipt, Step } from "./receipt.js";
import { equal } from "./wire.js";

/** nameOf gives what an instruction is known by: its sender and its ref. */
export const nameOf = (terms: Terms): string => `${sender(terms)} ${terms.ref}`;

/** namesOf gives the names of all the refs that an instruction uses: its sender's, and its cosigners' own. */
export const namesOf = ({ terms, signatures }: Body): string[] => [nameOf(terms), ...signatures.flatMap(({ member, own }) => (own ? [`${member} ${own.ref}`] : []))];

/** keyOf gives the first key of the first of some members that has one. */
const keyOf = (keys: Signer[], members: (bigint | undefined)[]): Signer | undefined => members.map((wanted) => keys.find(({ member }) => member === wanted)).find(Boolean);

/** A file's rows share a signal, and Node.js takes longer to add a listener the more there are. So each signal gets one. */
const ordersBySignal = new WeakMap<AbortSignal, Set<Order>>();

function ordersOf(signal: AbortSignal): Set<Order> {
  if (!ordersBySignal.has(signal)) {
    const orders = new Set<Order>();
    ordersBySignal.set(signal, orders);
    signal.addEventListener("abort", () => orders.forEach((order) => order.giveUp()));
  }
  return ordersBySignal.get(signal)!;
}

/** An Order is what all the copies of one instruction share. */
export class Order {
  readonly ending: Promise<Ending>;
  ended = false;
  /** Its newest step. Once it has one, the wait is no node's fault. */
  step?: Step;
  /** What the caller is told if it stops waiting. */
  trouble = "no node has answered";
  /** Whether its ref is being looked for in the history, and why that got no further, if it didn't. */
  inquiring = false;
  deadEnd?: string;
  /** Whether the client has found that it can't read the history. */
  lacksHistory = false;
  /** How many may share its envelope. That falls if relays turn one away whole. */
  mostInEnvelope = Infinity;
  private readonly terms: Uint8Array;
  /** The last receipt that was found to have them. */
  private matched?: Receipt;
  private settle!: (result: Ending | Error) => void;

  /** The instruction is its newest copy. If it is fixed, it bears a signature whose key the client lacks, and so can't be signed again. */
  constructor(public instruction: Instruction, readonly signers: Signer[], private readonly readers: Signer[], readonly fixed: boolean, private readonly signal: AbortSignal, private readonly onStep?: (step: Step) => void,
    readonly submittedAtMs = Date.now()) {
    this.terms = encodeTerms(instruction.terms);
    this.ending = new Promise((resolve, reject) => (this.settle = (result) => (result instanceof Error ? reject(result) : resolve(result))));
    ordersOf(signal).add(this);
    if (signal.aborted) this.giveUp();
  }

  /** A key that reads the sender's history, which has every use of the ref. It may be unable to sign. */
  get sender(): Signer | undefined {
    return keyOf([...this.signers, ...this.readers], [sender(this.instruction.terms)]);
  }

  get unsigned(): Signer[] {
    return this.signers.filter(({ member }) => !this.instruction.signatures.some((each) => each.member === member));
  }

  /** A key whose member's history has the instruction's outcomes: the sender's, if the client has that. */
  get reader(): Signer | undefined {
    const { from, to, subject } = fieldsOf(this.instruction.terms);
    const keys = [...this.signers, ...this.readers];
    return keyOf(keys, [sender(this.instruction.terms), from?.member, to?.member, subject]);
  }

  /** The key that signs for its sending. A reader comes first, to spare a key that is kept in hardware. */
  get dispatcher(): Signer | undefined {
    const { terms, signatures } = this.instruction;
    if (terms.kind === "PETITION") return undefined;
    return keyOf([...this.readers, ...this.signers], [sender(terms), ...(this.fixed ? signatures.map(({ member }) => member) : [])]);
  }

  hasTermsOf(receipt: Receipt): boolean {
    if (receipt !== this.matched && !equal(encodeTerms(receipt.instruction.terms), this.terms)) return false;
    this.matched = receipt;
    return true;
  }

  /** isBoundBy is false of another copy's refusal, for a cosigner. A sender can use its own ref twice, by signing a false `checked`. */
  isBoundBy(receipt: Receipt): boolean {
    const { checked, signatures } = this.instruction;
    const isSender = this.sender !== undefined && (this.signers.length === 0 || this.signers.includes(this.sender));
    return receipt.status === "open" || receipt.outcome === "settled" || receipt.instruction.checked === checked || signatures.length < 2 || isSender;
  }

  /** take passes on a receipt of the instruction that has used the ref. */
  take(receipt: Receipt): void {
    if (this.ended) return;
    if (!this.hasTermsOf(receipt)) return this.end(new RefUsed(receipt, this.instruction.terms));
    if (receipt.status === "final") return this.end(receipt);
    if (this.step && receipt.block.height <= this.step.block.height) return;
    this.step = receipt;
    this.trouble = receipt.step;
    try {
      this.onStep?.(receipt);
    } catch (error) {
      this.fail(error);
    }
  }

  end(result: Ending | Error): void {
    this.ended = true;
    ordersOf(this.signal).delete(this);
    this.settle(result);
  }

  /** fail passes on what the caller's own code has thrown. */
  fail(error: unknown): void {
    this.end(error instanceof Error ? error : new Error(String(error)));
  }

  giveUp(): void {
    this.end(new Undecided(`no ending yet: ${this.trouble}`));
  }
}
