// Receipts, and the verifier that makes them: docs/receipts.md.

import { type FinalBlock, verifyFinality } from "./finality.js";
import type { Genesis } from "./genesis.js";
import { History } from "./history.js";
import { type Body, fieldsOf, mayHaveProgress, readBody, sender, validate } from "./instruction.js";
import { parseObject } from "./json.js";
import { checkPossession } from "./keys.js";
import { type Progress, describeLifecycle, readProgress } from "./schedule.js";
import { Reader, check, equal, fromHex, hash, join, textOf, toHex, u8 } from "./wire.js";

const outcomes = {
  1: "settled", 3: "short of securities", 4: "short of cash", 5: "expired", 6: "ref already used",
  7: "position would overflow", 8: "unknown member", 9: "member suspended", 10: "not permitted", 11: "cancelled",
  12: "too many open instructions", 13: "nothing to cancel", 14: "already a member", 15: "limit reached", 16: "lapsed",
  17: "not open", 18: "cancellation already requested",
  32: "unknown account", 33: "not accepted by the account", 34: "the record time has passed", 35: "the bond is being repaid",
  36: "the record time is not a day's end",
  48: "amendment refused", 49: "too many changes at once", 50: "nothing to retract", 51: "no such notice", 52: "the notice has not run out",
} as const;

const steps = {
  128: "unmatched", 129: "awaiting date", 130: "on hold", 131: "awaiting securities", 132: "awaiting cash",
  133: "partly settled", 134: "cancellation requested", 144: "paying",
} as const;

/** An Outcome is how an instruction ended. */
export type Outcome = (typeof outcomes)[keyof typeof outcomes];

/** A StepName says how an instruction stood that was still open. */
export type StepName = (typeof steps)[keyof typeof steps];

interface Proven {
  instruction: Body;
  /** Only of a one-sided or scheduled trade, and only once there is something to say. */
  progress?: Progress;
  block: FinalBlock;
  /** JSON.stringify this to get a file that any verifier reads. */
  file: Record<string, string>;
}

/** An Ending is an instruction's last receipt. */
export interface Ending extends Proven { status: "final"; outcome: Outcome }

/** A Step is the receipt of an instruction that stays open. It has no outcome. */
export interface Step extends Proven { status: "open"; step: StepName }

/** A Receipt has been verified. It may still be of a step, of a refusal, or of someone else's instruction. */
export type Receipt = Ending | Step;

type Standing = Pick<Ending, "status" | "outcome"> | Pick<Step, "status" | "step">;

function standingOf(byte: number): Standing {
  if (byte in steps) return { status: "open", step: steps[byte as keyof typeof steps] };
  check(byte in outcomes, "the outcome is unknown");
  return { status: "final", outcome: outcomes[byte as keyof typeof outcomes] };
}

const format = "tidewater receipt 1";
const compactPrefix = join([format, u8(0)]);
const saltSize = 16;
const maxPathSteps = 30;
/** No ledger takes such a signing time. A table that has retired can sign only old blocks, so this keeps it from forging the outcome of a new instruction. */
const maxStampAheadMs = 33n * 86_400_000n;
const maxRememberedProofs = 256;

/** Verifier checks receipts against a genesis file and the handovers since, offline. Keep it: its first check is much the slowest. */
export class Verifier {
  readonly history: History;
  private readonly proven = new Map<string, FinalBlock>();

  constructor(readonly genesis: Genesis) {
    this.history = new History(genesis);
  }

  /** checkKeys checks each validator's proof of possession. Do it once, on accepting a genesis file. */
  checkKeys(): void {
    this.genesis.validators.forEach(checkPossession);
  }

  /** verify takes a receipt in either form, and throws Invalid unless all that it says is proven. */
  verify(receipt: Uint8Array | string): Receipt {
    if (typeof receipt === "string") return this.verifyFile(receipt);
    return isCompact(receipt) ? this.verifyCompact(receipt) : this.verifyFile(textOf(receipt, "the receipt"));
  }

  /** verifyCompact takes only the compact form. */
  verifyCompact(receipt: Uint8Array): Receipt {
    check(isCompact(receipt), "this is not a receipt in its compact form");
    const parts = Reader.whole(receipt.subarray(compactPrefix.length), "the receipt", (reader) => [reader.sized(), reader.sized()]);
    return this.verifyParts(parts[0], parts[1]);
  }

  /** verifyParts takes the two parts as the API's streams give them. */
  verifyParts(finality: Uint8Array, inclusion: Uint8Array): Receipt {
    const { leaf, path } = Reader.whole(inclusion, "the inclusion", (reader) => ({ leaf: reader.sized(), path: readPath(reader) }));
    const root = climb(hash(u8(0), leaf), path);
    const block = this.verifyBlock(finality);
    check(equal(root, block.outcomes), "this instruction and outcome are not in the block");
    const standing = standingOf(leaf[0]);
    const { instruction, progress } = Reader.whole(leaf.subarray(1 + saltSize), "the instruction", (reader) => (
      { instruction: readBody(reader), progress: reader.atEnd() ? undefined : readProgress(reader) }
    ));
    validate(instruction);
    check(!progress || mayHaveProgress(instruction.terms), "this instruction can have no progress");
    check((instruction.terms.stamp ?? 0n) <= block.timeMs + maxStampAheadMs, "the instruction was first signed long after the block's time");
    const proof = { chain_id: toHex(this.genesis.chainId), inclusion: toHex(inclusion), finality: toHex(finality) };
    return { ...standing, instruction, progress, block, file: { ...describe(instruction, standing, progress, block), ...proof } };
  }

  /** verifyBlock checks a finality proof alone, such as those that ListBlocks gives. */
  verifyBlock(finality: Uint8Array): FinalBlock {
    const key = `${this.history.latest.epoch} ${toHex(hash(finality))}`; // A handover can change a verdict.
    if (!this.proven.has(key)) this.proven.set(key, verifyFinality(this.genesis.chainId, this.history, finality));
    if (this.proven.size > maxRememberedProofs) this.proven.delete(this.proven.keys().next().value!);
    return this.proven.get(key)!;
  }

  private verifyFile(text: string): Receipt {
    const file = parseObject(text, "the receipt");
    check(file.format === format, "this is not a Tidewater receipt");
    check(file.chain_id === toHex(this.genesis.chainId), "the receipt is of another network");
    const receipt = this.verifyParts(fromHex(file.finality, "finality"), fromHex(file.inclusion, "inclusion"));
    checkClaims(file, receipt.file);
    return receipt;
  }
}

const isCompact = (receipt: Uint8Array): boolean => equal(receipt.subarray(0, compactPrefix.length), compactPrefix);

/** checkClaims throws unless a file says exactly what is proven. */
export function checkClaims(file: Record<string, unknown>, proven: Record<string, string>): void {
  for (const name of Object.keys(file)) check(Object.hasOwn(proven, name), `nothing proves the file's ${JSON.stringify(name)}`);
  for (const [name, value] of Object.entries(proven)) check(file[name] === value, `the file's ${name} is not the proven one, ${value}`);
}

interface Path { sides: bigint; siblings: Uint8Array[] }

export const readPath = (reader: Reader): Path => ({ sides: reader.varint(), siblings: reader.list(maxPathSteps, reader.hash) });

/** climb follows a Merkle path from a leaf's hash to the root that it claims. */
export function climb(leafHash: Uint8Array, { sides, siblings }: Path): Uint8Array {
  check(sides >> BigInt(siblings.length) === 0n, "the path has more sides than steps");
  return siblings.reduce((below, sibling, step) => ((sides >> BigInt(step)) & 1n ? hash(u8(1), sibling, below) : hash(u8(1), below, sibling)), leafHash);
}

function describe({ terms }: Body, standing: Standing, progress: Progress | undefined, block: FinalBlock): Record<string, string> {
  const { from, to, securities, cash, target, subject, otherOperators, key, bic, unsolicited, record, version, serial, role, asset, amendment } = fieldsOf(terms);
  const values = {
    format, ...standing, kind: terms.kind, sender: sender(terms), ref: terms.ref,
    stamp: terms.stamp ? new Date(Number(terms.stamp)).toJSON() : undefined,
    from_member: from?.member, from_account: from?.account, to_member: to?.member, to_account: to?.account,
    ...securities, ...cash, ...(typeof target === "object" ? { target: target.ref, target_sender: target.sender } : { target }),
    subject, other_operators: otherOperators?.join(" "), key: key && toHex(key), bic: bic || undefined, version, serial, role, asset, amendment: amendment && toHex(amendment),
    ...describeLifecycle(terms.schedule, progress),
    unsolicited, record: record ? new Date(Number(record)).toJSON() : undefined,
    height: block.height, iteration: block.iteration, block_hash: toHex(block.hash),
    block_time: new Date(Number(block.timeMs)).toJSON(),
  };
  return Object.fromEntries(Object.entries(values).filter(([, value]) => value !== undefined).map(([name, value]) => [name, String(value)]));
}
