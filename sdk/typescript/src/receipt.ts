// Receipts, and the verifier that makes them: docs/specification/receipts.md.

import type { BondTerms } from "./register.js";
import { effects } from "./effects.js";
import { type FinalBlock, checkListed, verifyFinality } from "./finality.js";
import { adviceOnFormat1, checkStamp, migrated, readOldBody } from "./format1.js";
import type { Genesis } from "./genesis.js";
import { History } from "./history.js";
import { type Body, type Terms, fieldsOf, isProceeds, mayHaveProgress, readBody, sender, validate } from "./instruction.js";
import { parseObject } from "./json.js";
import { checkPossession } from "./keys.js";
import { PartialTree, climb, hashLeaf, readPath } from "./merkle.js";
import { type Page, claimedHeight, openPage } from "./page.js";
import { GivenUp, Unproven } from "./restart.js";
import { type Movement, type Progress, describeLifecycle, describeTime, readProgress, saysMoreThanTime } from "./schedule.js";
import { describeRights } from "./users.js";
import { describeLock } from "./locks.js";
import { Reader, check, equal, fromHex, hash, join, saltSize, sized, startsWith, textOf, toHex, u8 } from "./wire.js";

const outcomes = {
  1: "settled", 3: "short of securities", 4: "short of cash", 5: "expired", 6: "ref already used",
  7: "position would overflow", 8: "unknown member", 9: "member suspended", 10: "not permitted", 11: "cancelled",
  12: "too many open instructions", 13: "nothing to cancel", 14: "already a member", 15: "limit reached", 16: "lapsed",
  17: "not open", 18: "cancellation already requested", 23: "repeated request",
  19: "the terms differ", 20: "the user's name or key is taken", 21: "no such user", 22: "too few root keys",
  32: "unknown account", 33: "not accepted by the account", 34: "the record time has passed", 35: "the bond is being repaid",
  36: "the record time is not a day's end",
  37: "unknown bond", 38: "unknown currency", 39: "the bond has been repaid", 40: "below the bond's minimum", 41: "not a multiple of the bond's unit", 42: "already registered",
  43: "missed the cut-off", 44: "the day has begun", 45: "the linked instruction is not open", 46: "a linked instruction failed", 47: "the links contradict each other",
  48: "amendment refused", 49: "too many changes at once", 50: "nothing to retract", 51: "no such notice", 52: "the notice has not run out",
  56: "returned to the seller", 57: "wrong secret", 58: "the bonds are locked",
  59: "the account is frozen", 60: "the bond is frozen", 61: "closed out", 62: "the member is not suspended",
} as const;

const steps = {
  128: "unmatched", 129: "awaiting date", 130: "on hold", 131: "awaiting securities", 132: "awaiting cash",
  133: "partly settled", 134: "cancellation requested", 135: "awaiting approval",
  136: "failing for lack of securities", 137: "failing for lack of cash", 138: "failing", 139: "awaiting a linked trade", 140: "repo opened",
  141: "standing", 142: "swept", 143: "awaiting its turn", 144: "paying", 145: "locked", 146: "being paid",
} as const;

/** An Outcome is how an instruction ended. */
export type Outcome = (typeof outcomes)[keyof typeof outcomes];

/** A StepName says how an instruction stood that was still open. */
export type StepName = (typeof steps)[keyof typeof steps];

interface Proven {
  instruction: Body;
  /** Only once there is something to say: of a one-sided or scheduled trade, a payout, or the settlement clock. */
  progress?: Progress;
  /** If a later block proves the receipt through a member's history, this has its own height and time, that block's voters, and no more. */
  block: Pick<FinalBlock, "height" | "timeMs" | "electorate" | "restsOn" | "quorums"> & Partial<FinalBlock>;
  /** JSON.stringify this to get a file that any verifier reads. */
  file: Record<string, string>;
}

/** An Ending is an instruction's last receipt. */
export interface Ending extends Proven { status: "final"; outcome: Outcome }

/** A Step is the receipt of an instruction that stays open. It has no outcome. */
export interface Step extends Proven { status: "open"; step: StepName }

/** A Receipt has been verified. It may still be of a step, of a refusal, or of someone else's instruction. */
export type Receipt = Ending | Step;

/** A SharedProof is as in the API. Its places never fall, and an outcome that answers two instructions comes twice. */
export interface SharedProof { count: number; places: number[]; leaves: Uint8Array; hashes: Uint8Array }

type Standing = Pick<Ending, "status" | "outcome"> | Pick<Step, "status" | "step">;

function standingOf(byte: number): Standing {
  if (byte in steps) return { status: "open", step: steps[byte as keyof typeof steps] };
  check(byte in outcomes, "the outcome is unknown");
  return { status: "final", outcome: outcomes[byte as keyof typeof outcomes] };
}

/** This opens an inclusion by history. Any other opens with its leaf's length, which is never 0. */
const byHistory = 0;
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
    const isText = typeof receipt === "string";
    const verified = !isText && isCompact(receipt) ? this.verifyCompact(receipt) : this.verifyFile(isText ? receipt : textOf(receipt, "the receipt"));
    checkListed(verified.block);
    return verified;
  }

  /** verifyCompact takes only the compact form. It leaves it to the caller to look at `block.unlistedIn`. */
  verifyCompact(receipt: Uint8Array): Receipt {
    const parts = Reader.whole(this.afterLabel(receipt, "receipt"), "the receipt", (reader) => [reader.sized(), reader.sized()]);
    return this.verifyParts(parts[0], parts[1]);
  }

  /** verifyParts takes the two parts as the API's streams give them. */
  verifyParts(finality: Uint8Array, inclusion: Uint8Array): Receipt {
    try {
      return this.openBlock(finality).open(inclusion);
    } catch (error) {
      // A receipt by history speaks of an earlier block than the one that is given up.
      const height = error instanceof GivenUp && inclusion[0] === byHistory ? claimedHeight(inclusion.subarray(1)) : undefined;
      throw error instanceof GivenUp && height !== undefined && height < error.height && height <= error.restart.base ? new Unproven(error.restart, height) : error;
    }
  }

  /** openBlock is for many receipts of one block. */
  openBlock(finality: Uint8Array): { block: FinalBlock; open(inclusion: Uint8Array): Receipt } {
    const block = this.verifyBlock(finality);
    return { block, open: (inclusion) => this.open(block, finality, inclusion) };
  }

  /** verifyShared takes many outcomes of one block under one proof. Each receipt stands alone, but keeps the whole proof in memory. */
  verifyShared(finality: Uint8Array, { count, places, leaves, hashes }: SharedProof): Receipt[] {
    const block = this.verifyBlock(finality);
    const byPlace = Reader.whole(leaves, "the leaves", (reader) => new Map(places.map((place) => [place, reader.sized()])));
    const tree = Reader.whole(hashes, "the proof", (reader) => new PartialTree(count, [...byPlace.keys()], Array.from(byPlace.values(), (leaf) => hashLeaf(leaf)), reader));
    check(equal(tree.root, block.outcomes), "these instructions and outcomes are not in the block");
    const receipts = new Map(Array.from(byPlace, ([place, leaf], i) => [place, receiptOf(this.genesis, leaf, block, finality, () => join([sized(leaf), tree.encodePath(i)]))]));
    return places.map((place) => receipts.get(place)!);
  }

  private open(block: FinalBlock, finality: Uint8Array, inclusion: Uint8Array): Receipt {
    if (inclusion[0] === byHistory) {
      const page = openPage(inclusion.subarray(1), block);
      const shown = page.entries.flatMap(({ items }) => items.flatMap(({ leaf }, i) => (leaf.length > 0 ? [i] : [])));
      check(page.entries.length === 1 && page.entries[0].detail === "outcomes" && shown.length === 1, "the receipt's page must show exactly one outcome");
      return receiptByHistory(this.genesis, block, finality, page, 0, shown[0]);
    }
    const { leaf, path } = Reader.whole(inclusion, "the inclusion", (reader) => ({ leaf: reader.sized(), path: readPath(reader) }));
    check(equal(climb(hashLeaf(leaf), path), block.outcomes), "this instruction and outcome are not in the block");
    return receiptOf(this.genesis, leaf, block, finality, () => inclusion);
  }

  /** label names a kind of proof, as this chain's format has it. */
  label(kind: string): string {
    return `tidewater ${kind} ${this.genesis.format}`;
  }

  /** checkLabel throws unless a proof's name for itself is that of a kind. */
  checkLabel(found: unknown, kind: string): void {
    check(found === this.label(kind), found === `tidewater ${kind} 1` ? adviceOnFormat1 : `this is not a Tidewater ${kind} of format ${this.genesis.format}`);
  }

  /** afterLabel gives what follows the name with which a compact form opens. */
  afterLabel(compact: Uint8Array, kind: string): Uint8Array {
    const { length } = this.label(kind);
    this.checkLabel(compact[length] === 0 && textOf(compact.subarray(0, length), `the ${kind}`), kind);
    return compact.subarray(length + 1);
  }

  /** verifyBlock checks a finality proof alone, such as those that ListBlocks gives. */
  verifyBlock(finality: Uint8Array): FinalBlock {
    const key = `${this.history.latest.epoch} ${toHex(hash(finality))}`; // A handover can change a verdict.
    if (!this.proven.has(key)) this.proven.set(key, verifyFinality(this.genesis.chainId, this.history, finality));
    if (this.proven.size > maxRememberedProofs) this.proven.delete(this.proven.keys().next().value!);
    const block = this.proven.get(key)!;
    this.history.checkConfirmed(block);
    return block;
  }

  private verifyFile(text: string): Receipt {
    const file = parseObject(text, "the receipt");
    this.checkLabel(file.format, "receipt");
    check(file.chain_id === toHex(this.genesis.chainId), "the receipt is of another network");
    const receipt = this.verifyParts(fromHex(file.finality, "finality"), fromHex(file.inclusion, "inclusion"));
    checkClaims(file, receipt.file);
    return receipt;
  }
}

/** isCompact tells a proof's compact form from its file. */
export const isCompact = (proof: Uint8Array): boolean => startsWith(proof, "tidewater ");

/** checkClaims throws unless a file says exactly what is proven. */
export function checkClaims(file: Record<string, unknown>, proven: Record<string, string>): void {
  for (const name of Object.keys(file)) check(Object.hasOwn(proven, name), `nothing proves the file's ${JSON.stringify(name)}`);
  for (const [name, value] of Object.entries(proven)) check(file[name] === value, `the file's ${name} is not the proven one, ${value}`);
}

/** receiptByHistory gives the receipt of an outcome in a page that has been opened under a head. */
export function receiptByHistory(genesis: Genesis, { electorate, restsOn, quorums, unlistedIn }: FinalBlock, finality: Uint8Array, page: Page, entry: number, item: number): Receipt {
  const { to: { height, timeMs }, items } = page.entries[entry];
  return receiptOf(genesis, items[item].leaf, { height, timeMs, electorate, restsOn, quorums, ...(unlistedIn && { unlistedIn }) }, finality, () => join([u8(byHistory), page.narrow(entry, item)]));
}

/** receiptOf reads a leaf that has been proven. Few receipts are ever saved, so the file is made only when it is asked for. */
function receiptOf(genesis: Genesis, leaf: Uint8Array, block: Proven["block"], finality: Uint8Array, inclusion: () => Uint8Array): Receipt {
  const standing = standingOf(leaf[0]);
  const [{ body: instruction, stamp }, progress] = Reader.whole(leaf.subarray(1 + saltSize), "the instruction", (reader) => (
    [genesis.format === 1 ? readOldBody(reader) : { body: readBody(reader), stamp: 0n }, reader.atEnd() ? undefined : readProgress(reader)] as const
  ));
  validate(genesis.format === 1 ? migrated(instruction) : instruction);
  check(!progress || !saysMoreThanTime(progress) || mayHaveProgress(instruction.terms), "this instruction can have no progress");
  check((progress?.asOfMs ?? 0n) <= block.timeMs, "the outcome is dated after its block");
  checkStamp(stamp, block.timeMs);
  let file: Record<string, string> | undefined;
  return Object.assign({
    instruction, progress, block,
    get file() {
      return (file ??= inWords({
        format: `tidewater receipt ${genesis.format}`, ...standing, ...describeTerms(instruction.terms, progress), stamp: describeTime(stamp),
        business_date: genesis.format === 1 ? undefined : genesis.calendar.dateAt(progress?.asOfMs ?? block.timeMs),
        height: block.height, iteration: block.iteration, block_hash: block.hash && toHex(block.hash), block_time: new Date(Number(block.timeMs)).toJSON(),
        chain_id: toHex(genesis.chainId), inclusion: toHex(inclusion()), finality: toHex(finality),
      }));
    },
  }, standing);
}

/** usedItsRef is false of a holder's share of a payout, which bears the payout's ref, and of the two endings that used no ref before a migration. */
export function usedItsRef(genesis: Genesis, receipt: Receipt): boolean {
  const inVain = isInherited(genesis, receipt) && receipt.status === "final" && (receipt.outcome === "expired" || receipt.outcome === "ref already used");
  return !inVain && !isProceeds(receipt.instruction.terms) && receipt.instruction.terms.kind !== "CLAIM";
}

export const isInherited = ({ predecessor }: Genesis, { block }: Receipt): boolean => block.height <= (predecessor?.height ?? 0n);

/** moved gives what this very outcome moved. For a trade that may be only a part, and the cash goes by the seller's amount. */
export function moved(receipt: Receipt): Movement {
  const { progress, instruction: { terms } } = receipt;
  const [{ securities, cash }, effect] = [fieldsOf(terms), effects[terms.kind]];
  const inFull = receipt.status === "final" && receipt.outcome === "settled" && effect !== "rate" && effect !== "kept" && !(progress && saysMoreThanTime(progress));
  const { quantity, amount } = inFull ? { quantity: securities?.quantity ?? 0n, amount: cash?.amount ?? 0n } : (progress?.moved ?? { quantity: 0n, amount: 0n });
  return { quantity: effect === "bonds" || effect === "both" ? quantity : 0n, amount };
}

const inWords = (values: object): Record<string, string> =>
  Object.fromEntries(Object.entries(values).filter(([, value]) => value !== undefined).map(([name, value]) => [name, String(value)]));

/** describeTerms names the terms as a receipt's file does. */
export function describeTerms(terms: Terms, progress?: Progress): Record<string, string> {
  const { from, to, securities, cash, target, subject, otherOperators, key, bic, unsolicited, record, until, version, serial, role, asset, amendment } = fieldsOf(terms);
  const { rights, policy, termsHash, name, bondTerms, date, dvpCutoff, fopCutoff, cutoffZone, change, lock, secret } = fieldsOf(terms);
  const { faceDecimals, ...bond }: Partial<BondTerms> = bondTerms ?? {};
  return inWords({
    kind: terms.kind, sender: sender(terms), ref: terms.ref,
    from_member: from?.member, from_account: from?.account, to_member: to?.member, to_account: to?.account,
    ...securities, ...cash, ...(typeof target === "object" ? { target: target.ref, target_sender: target.sender, closing_leg: target.closingLeg } : { target }),
    subject, other_operators: otherOperators?.join(" "), key: key && toHex(key), bic: bic || undefined, version, serial, role, asset, amendment: amendment && toHex(amendment),
    name, ...bond, face_decimals: faceDecimals || undefined, date, dvp_cutoff: dvpCutoff, fop_cutoff: fopCutoff, cutoff_zone: cutoffZone, ...change,
    ...describeLock(lock), secret: secret && toHex(secret), ...describeLifecycle(terms.schedule, progress),
    unsolicited, record: describeTime(record), until: describeTime(until),
    ...(rights && describeRights(key!, rights)), roots: policy?.roots, approve_free_deliveries: policy?.approveFreeDeliveries, terms_hash: termsHash && toHex(termsHash),
  });
}
