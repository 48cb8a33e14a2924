// Instructions, their bytes and their signatures: docs/specification/encoding.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { checkCash } from "./cash.js";
import { checkLinksAndRepo, checkPledging } from "./collateral.js";
import { type Lock, checkLock, lockCodec } from "./locks.js";
import { type BondTerms, bondTermsCodec, nameCodec } from "./register.js";
import { checkAnyAccount, checkAsset, checkISIN, checkRef } from "./names.js";
import { type Change, type Schedule, changeCodec, checkSchedule, dateCodec, encodeSchedule, maxTime, readSchedule, timeOfDayCodec } from "./schedule.js";
import { type Policy, type Rights, policyCodec, rightsCodec } from "./users.js";
import { Reader, check, checkFlags, checkNames, equal, join, list, sized, u8, varint } from "./wire.js";

export interface Account { member: bigint; account: string }
export interface Securities { isin: string; quantity: bigint }
export interface Cash { currency: string; amount: bigint }

interface Fields {
  by: bigint;
  from: Account;
  to: Account;
  securities: Securities;
  cash: Cash;
  /** One's own ref, or for the second signer of a DVP, the first signer's. A CANCEL ends a repo's closing leg only with closingLeg. */
  target: string | { sender: bigint; ref: string; closingLeg?: true } | { sender?: undefined; ref: string; closingLeg: true };
  subject: bigint;
  key: Uint8Array;
  /** Eleven characters, or empty for none. */
  bic: string;
  /** Whether other members may deliver to the account bonds that its member has not signed for. */
  unsolicited: boolean;
  /** When a payout counts the holders, in milliseconds since 1970; 0 for at once. */
  record: bigint;
  /** The end of a reservation, in milliseconds since 1970. */
  until: bigint;
  /** The operators who approve a REPAY besides its subject, in ascending order. Leave it out if there are none. */
  otherOperators: bigint[];
  /** The firm that an ADMIT admits. It may be left out. */
  name: string;
  /** A REGISTER has these if its asset is a bond. */
  bondTerms: BondTerms;
  change: Change;
  /** Such as "2027-07-21". */
  date: string;
  /** Such as "16:00". */
  dvpCutoff: string;
  fopCutoff: string;
  /** The zone of those times: its name and then its offsets, between spaces. It may be left out, for the genesis file's. */
  cutoffZone: string;
  /** Of a member's key. */
  version: bigint;
  /** Of the operators' amendment. */
  serial: bigint;
  role: (typeof roles)[number];
  /** An ISIN or a currency. */
  asset: string;
  /** Its canonical bytes: docs/specification/receipts.md. */
  amendment: Uint8Array;
  rights: Rights;
  policy: Policy;
  /** The SHA-256 of the terms that are approved. */
  termsHash: Uint8Array;
  /** Only for a trade that is paid outside the ledger. */
  lock: Lock;
  /** Of 32 bytes. An UNLOCK without one is the seller's, delivers the bonds unpaid, and needs `unpaid` in its draft. */
  secret: Uint8Array;
}

const roles = ["issuer", "cash-agent", "supervisor"] as const;

// `signers` names the fields whose members must sign, the sender first.
const kinds = {
  FOP: { byte: 1, fields: ["from", "to", "securities"], signers: ["from"] },
  DVP: { byte: 2, fields: ["from", "to", "securities", "cash"], signers: ["from", "to"] },
  DELIVER: { byte: 3, fields: ["from", "to", "securities", "cash"], signers: ["from"] },
  RECEIVE: { byte: 4, fields: ["from", "to", "securities", "cash"], signers: ["to"] },
  CANCEL: { byte: 5, fields: ["by", "target"], signers: ["by"] },
  ISSUE: { byte: 6, fields: ["by", "to", "securities"], signers: ["by"] },
  REDEEM: { byte: 7, fields: ["by", "from", "securities"], signers: ["by", "from"] },
  FUND: { byte: 8, fields: ["by", "to", "cash"], signers: ["by"] },
  WITHDRAW: { byte: 9, fields: ["by", "from", "cash"], signers: ["by", "from"] },
  ADMIT: { byte: 10, fields: ["by", "subject", "key", "bic"], signers: ["by"] },
  SUSPEND: { byte: 11, fields: ["by", "subject"], signers: ["by"] },
  REINSTATE: { byte: 12, fields: ["by", "subject"], signers: ["by"] },
  REPLACE_KEY: { byte: 13, fields: ["by", "key"], signers: ["by"] },
  DELIVER_FREE: { byte: 14, fields: ["from", "to", "securities"], signers: ["from"] },
  RECEIVE_FREE: { byte: 15, fields: ["from", "to", "securities"], signers: ["to"] },
  HOLD: { byte: 16, fields: ["by", "target"], signers: ["by"] },
  RELEASE: { byte: 17, fields: ["by", "target"], signers: ["by"] },
  VOID: { byte: 18, fields: ["by"], signers: ["by"] },
  RESERVE: { byte: 19, fields: ["by", "target", "until"], signers: ["by"] },
  MODIFY: { byte: 21, fields: ["by", "target", "change"], signers: ["by"] },
  PLEDGE: { byte: 22, fields: ["from", "to", "securities", "subject"], signers: ["from"] },
  // It has either securities or cash.
  END_PLEDGE: { byte: 23, fields: ["by", "from", "to"], signers: ["by"] },
  OPEN: { byte: 24, fields: ["to", "unsolicited"], signers: ["to"] },
  PAY: { byte: 25, fields: ["from", "to", "cash"], signers: ["from"] },
  // A payout pays the cash for each such quantity of the securities that a holder has.
  COUPON: { byte: 26, fields: ["from", "securities", "cash", "record"], signers: ["from"] },
  REPAY: { byte: 27, fields: ["from", "securities", "cash", "subject", "record"], signers: ["from", "subject"] },
  // The ledger writes these, one for each holder, and nobody signs them.
  INTEREST: { byte: 28, fields: ["by", "to", "securities", "cash"], signers: [] },
  PRINCIPAL: { byte: 29, fields: ["by", "to", "securities", "cash"], signers: [] },
  // It writes this too. Only the cash moves.
  CLAIM: { byte: 31, fields: ["from", "to", "securities", "cash", "target", "record"], signers: [] },
  REGISTER: { byte: 45, fields: ["by", "asset"], signers: ["by"] },
  ADD_HOLIDAY: { byte: 46, fields: ["by", "date"], signers: ["by"] },
  SET_CUTOFFS: { byte: 50, fields: ["by", "date", "dvpCutoff", "fopCutoff"], signers: ["by"] },
  SHARE_CASH: { byte: 47, fields: ["from", "to"], signers: ["from"] },
  ASK_WITHDRAWAL: { byte: 48, fields: ["from", "to", "cash"], signers: ["from"] },
  // Its amount is what stays, and may be 0.
  SWEEP: { byte: 30, fields: ["from", "to", "cash"], signers: ["from"] },
  TOTAL: { byte: 49, fields: ["by", "asset"], signers: ["by"] },
  START_PAYMENT: { byte: 55, fields: ["by", "target"], signers: ["by"] },
  UNLOCK: { byte: 56, fields: ["by", "target"], signers: ["by"] },
  // A supervisor sends all of these but TAKE_OVER, and operators cosign: docs/specification/supervision.md.
  FREEZE: { byte: 57, fields: ["by", "to"], signers: ["by"] },
  THAW: { byte: 58, fields: ["by", "to"], signers: ["by"] },
  FREEZE_BOND: { byte: 59, fields: ["by", "asset"], signers: ["by"] },
  THAW_BOND: { byte: 60, fields: ["by", "asset"], signers: ["by"] },
  CLOSE_OUT: { byte: 61, fields: ["by", "subject"], signers: ["by"] },
  MOVE_ACCOUNTS: { byte: 62, fields: ["by", "from", "subject"], signers: ["by"] },
  TAKE_OVER: { byte: 63, fields: ["by", "from", "to"], signers: ["by"] },
  APPROVE: { byte: 20, fields: ["by", "target", "termsHash"], signers: ["by"] },
  ADD_USER: { byte: 42, fields: ["by", "key", "rights"], signers: ["by"] },
  REVOKE_USER: { byte: 43, fields: ["by", "version"], signers: ["by"] },
  SET_POLICY: { byte: 44, fields: ["by", "policy"], signers: ["by"] },
  // Those by which the network is governed: docs/specification/governance.md.
  AMEND: { byte: 32, fields: ["by", "amendment"], signers: ["by"] },
  PETITION: { byte: 33, fields: ["by", "key", "amendment"], signers: ["by"] },
  RETRACT: { byte: 34, fields: ["by", "serial"], signers: ["by"] },
  APPOINT: { byte: 35, fields: ["by", "subject", "role"], signers: ["by"] },
  DISMISS: { byte: 36, fields: ["by", "subject", "role"], signers: ["by"] },
  ASSIGN: { byte: 37, fields: ["by", "subject", "asset"], signers: ["by"] },
  ANNOUNCE_KEY: { byte: 38, fields: ["by", "subject", "key", "version"], signers: ["by"] },
  OBJECT: { byte: 39, fields: ["by"], signers: ["by"] },
  RESTORE_KEY: { byte: 40, fields: ["by", "subject", "key", "version"], signers: ["by"] },
  REVOKE_KEY: { byte: 41, fields: ["by", "key"], signers: ["by"] },
} as const;

export type Kind = keyof typeof kinds;
const kindNames = Object.keys(kinds) as Kind[];
const kindsByByte = new Map<number, Kind>(kindNames.map((name) => [kinds[name].byte, name]));
const oneSidedKinds: Kind[] = ["DELIVER", "RECEIVE", "DELIVER_FREE", "RECEIVE_FREE"];
const operatorKinds: Kind[] = ["ADMIT", "SUSPEND", "REINSTATE", "RETRACT", "APPOINT", "DISMISS", "ASSIGN", "ANNOUNCE_KEY", "RESTORE_KEY", "ADD_HOLIDAY", "SET_CUTOFFS",
  "FREEZE", "THAW", "FREEZE_BOND", "THAW_BOND", "CLOSE_OUT", "MOVE_ACCOUNTS"];
const hasOneLeg = (kind: Kind): boolean => kind === "END_PLEDGE" || kind === "TAKE_OVER";

/**
 * Terms are what a member asks for, under a ref that is used once, for ever. A stamp is no term, and may differ between copies:
 * it is the time that the signatures are to give, in milliseconds since 1970, if not that of this machine's clock.
 */
export type Terms = { [K in Kind]: { kind: K; ref: string; stamp?: bigint; schedule?: Schedule } & Pick<Fields, (typeof kinds)[K]["fields"][number]> & Optional<K> }[Kind];
type Optional<K extends Kind> = K extends keyof typeof extras ? Partial<Pick<Fields, (typeof extras)[K]>> : K extends "END_PLEDGE" | "TAKE_OVER" ? Partial<Pick<Fields, "securities" | "cash">> : unknown;

/** These kinds may end in one more field. A REGISTER's asset says whether it does, and for the others a bit in the kind's byte. */
const extras = { REPAY: "otherOperators", ADMIT: "name", SET_CUTOFFS: "cutoffZone", REGISTER: "bondTerms", DELIVER_FREE: "lock", RECEIVE_FREE: "lock", UNLOCK: "secret" } as const;
const extraOf = (kind: Kind): keyof Fields | undefined => extras[kind as keyof typeof extras];
const hasExtra = (terms: Terms): boolean => fieldsOf(terms)[extraOf(terms.kind)!] !== undefined;

/** An OwnRef is a cosigner's. Its `checked` is as a Body's. */
export interface OwnRef { ref: string; checked: bigint }

export interface Signature {
  member: bigint;
  keyVersion: bigint;
  /** By the signer's clock. No block that is dated well before this time carries the instruction out. */
  signedAt: bigint;
  /** A cosigner's own ref, if it has signed under one. */
  own?: OwnRef;
  signature: Uint8Array;
  /** In an authorisation, it has a path if its member signed a whole envelope. */
  path?: Uint8Array;
}

/** A Body is what the ledger executes and a receipt proves: an instruction but for its signatures' bytes. */
export interface Body {
  terms: Terms;
  /** A height. It claims that no block up to there has used the ref, and 0 claims nothing. A false claim can make the sender pay twice. */
  checked: bigint;
  /** In milliseconds since 1970. */
  expiry: bigint;
  signatures: Omit<Signature, "signature" | "path">[];
}

export interface Instruction extends Body { signatures: Signature[] }

/** Signer holds a member's key. Implement it to keep the key in a hardware module. */
export interface Signer {
  member: bigint;
  keyVersion: bigint;
  /** See `under`. */
  own?: OwnRef;
  /** Plain Ed25519. */
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Set in the kind's byte when a schedule ends the terms. */
const scheduled = 0x80;
/** Set in the kind's byte when its extra field follows. */
const extended = 0x40;
const maxSigners = 16;
/** Added to the count of signers when their own refs follow them, and the byte that then ends the body. */
const [hasOwnRefs, ownRefsEnd] = [32n, 0x80];
const maxAmendmentSize = 60 << 10;
/** An instruction that expires has used its ref, so this outlasts an outage. */
const defaultLifeMs = 86_400_000;
const signatureSize = 64;

function checkQuantity(quantity: bigint, name: string): void {
  check(quantity >= 1n && quantity < 10n ** 18n, `${name} must be from 1 to 10^18 - 1`);
}

function checkKey(key: Uint8Array): void {
  const usable = ed25519.utils.isValidPublicKey(key, true) && !ed25519.Point.fromBytes(key, true).isSmallOrder();
  check(usable, "key is not a usable Ed25519 public key");
}

export interface Codec<T> {
  write(value: T): Uint8Array;
  read(reader: Reader): T;
  check?(value: T): void;
}

const member: Codec<bigint> = { write: varint, read: (reader) => reader.varint() };
const account: Codec<Account> = {
  write: (value) => join([varint(value.member), sized(value.account)]),
  read: (reader) => ({ member: reader.varint(), account: reader.text() }),
  check(value) {
    checkNames(value, "an account", ["member", "account"]);
    checkAnyAccount(value.account);
  },
};
const codecs: { [F in keyof Fields]: Codec<Fields[F]> } = {
  by: member,
  from: account,
  to: account,
  securities: {
    write: (value) => join([sized(value.isin), varint(value.quantity)]),
    read: (reader) => ({ isin: reader.text(), quantity: reader.varint() }),
    check(value) {
      checkNames(value, "securities", ["isin", "quantity"]);
      checkISIN(value.isin);
      checkQuantity(value.quantity, "quantity");
    },
  },
  cash: {
    write: (value) => join([sized(value.currency), varint(value.amount)]),
    read: (reader) => ({ currency: reader.text(), amount: reader.varint() }),
    check(value) {
      checkNames(value, "cash", ["currency", "amount"]);
      check(/^[A-Z]{3}$/.test(value.currency), "currency must be three capital letters");
      checkQuantity(value.amount, "amount");
    },
  },
  target: {
    write(target) {
      if (typeof target === "string") return join([sized(target), u8(0)]);
      const senders = target.sender === undefined ? [] : [varint(target.sender)];
      return join([sized(target.ref), u8(senders.length + (target.closingLeg ? 2 : 0)), ...senders]);
    },
    read(reader) {
      const ref = reader.text();
      const flags = reader.u8();
      check(flags <= 3, "unknown flags of a target");
      if (flags & 1) return { sender: reader.varint(), ref, ...(flags & 2 ? { closingLeg: true } : {}) };
      return flags & 2 ? { ref, closingLeg: true } : ref;
    },
    check(target) {
      checkRef(typeof target === "string" ? target : target.ref, "target");
      if (typeof target === "string") return;
      checkNames(target, "a target", ["sender", "ref", "closingLeg"]);
      checkFlags({ closingLeg: target.closingLeg });
      check(target.sender !== undefined || target.closingLeg === true, "a target needs its sender; give one's own ref as text");
    },
  },
  subject: member,
  otherOperators: {
    write: (members) => list(members, (each) => [varint(each)]),
    read: (reader) => reader.list(maxSigners - 1, () => reader.varint()),
    check: (members) => check(members.length > 0 && members.every((each, i) => i === 0 || each > members[i - 1]), "otherOperators must be some members, in ascending order"),
  },
  change: changeCodec,
  date: dateCodec,
  dvpCutoff: timeOfDayCodec,
  fopCutoff: timeOfDayCodec,
  cutoffZone: { write: sized, read: (reader) => reader.text(), check: (zone) => check(/^[ -~]{1,24576}$/.test(zone), "cutoffZone must be printable ASCII, of at most 24576 characters") },
  name: nameCodec,
  bondTerms: bondTermsCodec,
  version: member,
  rights: rightsCodec,
  policy: policyCodec,
  termsHash: { write: (bytes) => bytes, read: (reader) => reader.hash(), check: ({ length }) => check(length === 32, "termsHash must have 32 bytes") },
  lock: lockCodec,
  secret: { write: (bytes) => bytes, read: (reader) => reader.hash(), check: ({ length }) => check(length === 32, "secret must have 32 bytes") },
  serial: member,
  role: {
    write: (role) => u8(roles.indexOf(role) + 1),
    read: (reader) => roles[reader.u8() - 1],
    check: (role) => check(roles.includes(role), "role must be issuer, cash-agent or supervisor"),
  },
  asset: { write: sized, read: (reader) => reader.text(), check: checkAsset },
  amendment: {
    write: sized,
    read: (reader) => reader.sized(),
    check: ({ length }) => check(length >= 1 && length <= maxAmendmentSize, `amendment must have 1 to ${maxAmendmentSize} bytes`),
  },
  record: { ...member, check: (record) => check(record <= maxTime, "record must be a time from 1970 to 9999, in milliseconds") },
  until: { ...member, check: (until) => check(until > 0n && until <= maxTime, "until must be a time from 1970 to 9999, in milliseconds") },
  unsolicited: {
    write: (value) => u8(value ? 1 : 0),
    read: (reader) => reader.flag(),
    check: (value) => check(typeof value === "boolean", "unsolicited must be true or false"),
  },
  key: { write: (key) => key, read: (reader) => reader.take(32), check: checkKey },
  bic: {
    write: sized,
    read: (reader) => reader.text(),
    check: (bic) => check(/^([A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{5})?$/.test(bic), "bic must be empty, or a BIC of eleven characters"),
  },
};

const fieldNames = Object.keys(codecs) as (keyof Fields)[];

/** fieldsOf lets code that serves every kind reach whichever fields these terms have. */
export const fieldsOf = (terms: Terms): Partial<Fields> => terms;

function eachField<T>(terms: Terms, visit: (codec: Codec<any>, value: unknown) => T): T[] {
  const names = [...kinds[terms.kind].fields, ...(hasExtra(terms) ? [extraOf(terms.kind)!] : [])];
  if (hasOneLeg(terms.kind)) names.push(fieldsOf(terms).cash ? "cash" : "securities");
  return names.map((field) => visit(codecs[field], fieldsOf(terms)[field]));
}

export const isProceeds = (terms: Terms): terms is Extract<Terms, { kind: "INTEREST" | "PRINCIPAL" }> => terms.kind === "INTEREST" || terms.kind === "PRINCIPAL";

export const mayHaveProgress = (terms: Terms): boolean =>
  ("from" in terms && "to" in terms && !["SHARE_CASH", "ASK_WITHDRAWAL", "TAKE_OVER"].includes(terms.kind)) || "record" in terms || isProceeds(terms) || terms.kind === "TOTAL";

function checkPayout(record: bigint, { due, giveUp, wait, ...others }: Schedule): void {
  check((due || record) >= record && (giveUp || record) >= record, "record must not be after the payment");
  check(encodeSchedule(others).length === 0, "a payout can only be due, wait and give up");
}

function checkTerms(terms: Terms): void {
  check(kindNames.includes(terms.kind), `kind ${terms.kind} is unknown`);
  const wanted: string[] = ["kind", "ref", ...kinds[terms.kind].fields];
  const optional = ["stamp", ...(wanted.includes("from") && (wanted.includes("to") || wanted.includes("record")) ? ["schedule"] : [])];
  optional.push(...(hasOneLeg(terms.kind) ? ["securities", "cash"] : [extraOf(terms.kind) ?? "stamp"]));
  // A field that was dropped in silence could turn a payment into a gift.
  const given = [...Object.keys(terms), ...fieldNames.filter((field) => fieldsOf(terms)[field] !== undefined)];
  for (const field of given) check(wanted.includes(field) || optional.includes(field), `${terms.kind} has no ${field}`);
  for (const field of wanted) check(field in terms, `${terms.kind} needs ${field}`);
  checkRef(terms.ref, "ref");
  check(terms.kind !== "REGISTER" || hasExtra(terms) === terms.asset.length > 3, "a bond needs bondTerms, and a currency has none");
  check(isApprovalRef(terms.ref) === (terms.kind === "APPROVE"), "an APPROVE must have a ref of the form ~HEIGHT.!HASH, and no other kind may");
  check(fieldsOf(terms).version !== 0n || terms.kind === "REVOKE_USER", "version must be one more than that of the key that was lost");
  check((terms.stamp ?? 0n) <= maxTime, "stamp must be a time from 1970 to 9999, in milliseconds");
  if (!isProceeds(terms) && terms.kind !== "CLAIM") checkPledging(terms, fieldsOf(terms).from, fieldsOf(terms).to);
  // A small holding's proceeds round down to nothing.
  const unpaid = (isProceeds(terms) || terms.kind === "SWEEP") && terms.cash.amount === 0n;
  eachField(unpaid ? { ...terms, cash: { ...terms.cash, amount: 1n } } : terms, (codec, value) => codec.check?.(value));
  if ("record" in terms) checkPayout(terms.record, terms.schedule ?? {});
  if (terms.schedule) checkSchedule(terms.schedule, fieldsOf(terms).securities !== undefined, oneSidedKinds.includes(terms.kind));
  checkCash(terms);
  checkLock(terms);
  if (terms.schedule) checkLinksAndRepo(terms);
  if (terms.schedule?.commonRef) checkRef(terms.schedule.commonRef, "commonRef");
  const { by, target, subject, otherOperators = [] } = fieldsOf(terms);
  check(otherOperators.every((each) => each !== subject && each !== sender(terms)), "otherOperators must not name the subject or the sender");
  check(typeof target !== "object" || target.sender !== by, "the target's sender must be left out for one's own instruction");
  check(typeof target !== "object" || !target.closingLeg || terms.kind === "CANCEL", "only a CANCEL names a closing leg");
}

const emptyLeg = new Uint8Array(2);

export function encodeTerms(terms: Terms): Uint8Array {
  const schedule = terms.schedule ? encodeSchedule(terms.schedule) : "";
  const kind = u8(kinds[terms.kind].byte | (schedule.length > 0 ? scheduled : 0) | (hasExtra(terms) && terms.kind !== "REGISTER" ? extended : 0));
  const fields = eachField(terms, (codec, value) => codec.write(value));
  if (hasOneLeg(terms.kind)) fields.splice(fieldsOf(terms).cash ? -1 : fields.length, 0, emptyLeg);
  return join([kind, sized(terms.ref), ...fields, schedule]);
}

/** sameTerms says whether a receipt for one answers the other. */
export const sameTerms = (a: Terms, b: Terms): boolean => equal(encodeTerms(a), encodeTerms(b));

function requiredSigners(terms: Terms): bigint[] {
  const fields = fieldsOf(terms);
  const named = kinds[terms.kind].signers.map((field) => BigInt(field === "by" || field === "subject" ? fields[field]! : fields[field]!.member));
  return [...new Set([...named, ...(fields.otherOperators ?? [])])];
}

/** sender is the member that owns the ref. */
export const sender = (terms: Terms): bigint => (isProceeds(terms) ? terms.by : terms.kind === "CLAIM" ? terms.from.member : requiredSigners(terms)[0]);

export const encodeSigned = ({ terms, checked, expiry }: Omit<Body, "signatures">): Uint8Array => join([encodeTerms(terms), varint(checked), varint(expiry)]);

export const encodeSigner = (by: Body["signatures"][number]): Uint8Array => join([varint(by.member), varint(by.keyVersion), varint(by.signedAt)]);

const encodeOwnRef = ({ own }: Body["signatures"][number]): Uint8Array[] => (own ? [sized(own.ref), varint(own.checked)] : []);

/**
 * under gives the same signer, which cosigns under a new ref of its own member's. To void that ref withdraws the signature.
 * A cosigner needs one unless it signs in the same call as the sender. For a ref that doesn't rise, use Client.cosigner.
 */
export function under(signer: Signer, ref: string, checked = madeUpAt(ref)): Signer {
  checkOwnRef(ref);
  return { member: signer.member, keyVersion: signer.keyVersion, own: { ref, checked }, sign: (message) => signer.sign(message) };
}

function checkOwnRef(ref: string): void {
  checkRef(ref, "a cosigner's ref");
  check(!isApprovalRef(ref) && !ref.startsWith("~claim-"), "a cosigner's ref must not have the form of an approval's or a market claim's");
}

/** signingOf gives a signer as a body names it. */
export const signingOf = ({ member, keyVersion, own }: Pick<Signer, "member" | "keyVersion" | "own">, signedAt: bigint): Body["signatures"][number] =>
  ({ member, keyVersion, signedAt, ...(own && { own: { ref: own.ref, checked: own.checked } }) });

/** refOf gives the ref of a member's that an instruction uses, as its sender or as a cosigner. */
export const refOf = ({ terms, signatures }: Body, member: bigint): string | undefined =>
  (member === sender(terms) ? terms.ref : signatures.find((each) => each.member === member)?.own?.ref);

/** messageOf gives what a signer signs, for an instruction's signed bytes or an envelope's root. */
export const messageOf = (chainId: Uint8Array, what: "instruction" | "envelope", contents: Uint8Array, by: Body["signatures"][number]): Uint8Array =>
  join([`tidewater ${what} 2\0`, chainId, contents, encodeSigner(by), ...(what === "instruction" ? encodeOwnRef(by) : [])]);

/** A `checked` has a height in its low bits, and above them how many restarts the chain had had, since those use heights again. */
export const checkedHeightBits = 40n;

/** madeUpPrefix is how a ref begins that is made up at a `checked`. After a restart, a ref has no room for that in decimal. */
export const madeUpPrefix = (checked: bigint): string => (checked >> checkedHeightBits ? `~r${checked.toString(36)}` : `~${checked}`);

/** madeUpAt gives the `checked` in a ref that a client has made up, and 0 for any other. No block up to that height can have used it. */
export function madeUpAt(ref: string): bigint {
  const restarted = /^~r([1-9a-z][0-9a-z]{0,9})\.[ -~]{22}$/.exec(ref)?.[1];
  if (restarted) return BigInt(parseInt(restarted, 36)) >> checkedHeightBits && BigInt(parseInt(restarted, 36));
  const height = BigInt(/^~(\d+)\.[ -~]{22}$/.exec(ref)?.[1] ?? 0);
  return height < 2n ** 64n ? height : 0n;
}

/** A Draft is an instruction that may lack signatures. It expires after a day, unless it says otherwise. */
export type Draft = Pick<Instruction, "terms"> & Partial<Instruction> & {
  /** Says that an UNLOCK is meant to have no secret, and so to deliver the bonds whether or not they are paid for. */
  unpaid?: boolean;
};

export function checkDraft(draft: Draft): void {
  checkNames(draft, "a draft", ["terms", "checked", "expiry", "signatures", "unpaid"]);
  const waivesPayment = draft.terms?.kind === "UNLOCK" && !hasExtra(draft.terms);
  check(draft.unpaid === true ? waivesPayment : !waivesPayment || Boolean(draft.signatures?.length), "an UNLOCK needs either a secret, or unpaid: true in its draft, and no other kind has that");
}

/** copyOf gives exactly the terms that would be signed now, whatever kind of objects hold them: proxies, classes with getters, or heirs of defaults. */
function copyOf(terms: Terms): Terms {
  checkTerms(terms);
  const copy = Reader.whole(encodeTerms(terms), "the terms", (reader) => readTerms(reader));
  checkTerms(copy); // Some checks see no inherited field.
  return copy;
}

const copyOfSignature = (by: Signature): Signature =>
  ({ ...signingOf(by, by.signedAt), signature: new Uint8Array(by.signature), ...(by.path && { path: new Uint8Array(by.path) }) });

/**
 * complete fills in what a draft leaves out, in a copy, so that the caller may use its objects again at once.
 * The ledger gives a trade one try however late it enters, so the expiry is brought forward to the give-up time.
 */
export function complete(draft: Draft): Instruction {
  check(Array.isArray(draft.signatures ?? []), "signatures must be a list");
  const [terms, signatures] = [copyOf(draft.terms), Array.from(draft.signatures ?? [], copyOfSignature)];
  const { checked = madeUpAt(terms.ref), expiry = BigInt(Date.now() + defaultLifeMs) } = draft;
  return { terms, checked, expiry: signatures.length === 0 && outlivesGiveUp({ terms, expiry }) ? terms.schedule!.giveUp! : expiry, signatures };
}

/** sign adds signatures. Members may sign in any order, each on its own machine, and a cosigner then signs `under` a ref of its own. */
export async function sign(chainId: Uint8Array, draft: Draft, ...signers: Signer[]): Promise<Instruction> {
  checkDraft(draft);
  const instruction = complete(draft);
  const { terms, checked, signatures } = instruction;
  if (signers.some(({ member }) => member === sender(terms)) && checked !== madeUpAt(terms.ref)) {
    check(checked > madeUpAt(terms.ref), "checked must be at least the height in the ref");
    check(signatures.length === 0, "another has chosen checked, and a false one could make you pay twice: give the draft to Client.transfer, which compares it with your history");
  }
  return addSignatures(chainId, instruction, signers, draft.terms.stamp ?? BigInt(Date.now()));
}

export async function addSignatures(chainId: Uint8Array, { terms, checked, expiry, signatures }: Instruction, signers: Signer[], signedAt: bigint): Promise<Instruction> {
  const signed = encodeSigned({ terms, checked, expiry });
  const byMember = new Map(signatures.map((signature) => [signature.member, signature]));
  for (const signer of signers) {
    const by = signingOf(signer, signedAt);
    byMember.set(by.member, { ...by, signature: await signer.sign(messageOf(chainId, "instruction", signed, by)) });
  }
  return { terms, checked, expiry, signatures: inSigningOrder(terms, [...byMember.values()]) };
}

/** inSigningOrder puts the sender first, and the others in ascending order. */
export function inSigningOrder<Named extends { member: bigint }>(terms: Terms, signers: Named[]): Named[] {
  const rank = ({ member }: Named) => (member === sender(terms) ? -1n : member);
  return signers.toSorted((a, b) => (rank(a) < rank(b) ? -1 : 1));
}

export const outlivesGiveUp = ({ terms, expiry }: Pick<Body, "terms" | "expiry">): boolean => expiry > (terms.schedule?.giveUp || expiry);

/** validate throws unless the instruction is complete and well formed. It checks no signature. */
export function validate({ terms, expiry, signatures }: Body): void {
  checkTerms(terms);
  check(expiry >= 1n && expiry < 2n ** 63n, "expiry must be from 1 to 2^63 - 1");
  check(signatures.every(({ signedAt }) => signedAt <= maxTime), "each signature must be made at a time from 1970 to 9999");
  check(!signatures[0]?.own, "the sender signs under the instruction's ref, and under no other");
  for (const { own } of signatures) if (own) checkOwnRef(own.ref);
  const required = requiredSigners(terms);
  const members = signatures.map((signature) => signature.member);
  for (const member of required) check(members.includes(member), `member ${member} must sign`);
  const most = operatorKinds.includes(terms.kind) ? maxSigners : Math.min(required.length, maxSigners);
  check(members.length <= most, `${terms.kind} takes at most ${most} signatures`);
  const [first, ...others] = members;
  const ordered = others.every((member, i) => member !== first && (i === 0 || member > others[i - 1]));
  check(first === required[0] && ordered, "the signatures are out of order");
}

export function encodeBody(body: Body): Uint8Array {
  const { signatures } = body;
  if (!signatures.some(({ own }) => own)) return join([encodeSigned(body), list(signatures, (each) => [encodeSigner(each)])]);
  const ownRefs = signatures.filter(({ member }) => member !== sender(body.terms)).flatMap((each) => (each.own ? encodeOwnRef(each) : [u8(0)]));
  return join([encodeSigned(body), varint(BigInt(signatures.length) + hasOwnRefs), ...signatures.map(encodeSigner), ...ownRefs, u8(ownRefsEnd)]);
}

export function encodeInstruction(instruction: Instruction): Uint8Array {
  const { signatures } = instruction;
  const paths = signatures.some((each) => each.path) ? signatures.map((each) => sized(each.path ?? new Uint8Array())) : [];
  return join([encodeBody(instruction), ...signatures.map((each) => each.signature), ...paths]);
}

/** readSignatures reads all that follows a body. */
export function readSignatures(reader: Reader, signers: Body["signatures"]): Signature[] {
  const signatures = signers.map((signer) => ({ ...signer, signature: reader.take(signatureSize) }));
  if (reader.atEnd()) return signatures;
  const paths = signatures.map(() => reader.sized());
  check(paths.some((path) => path.length > 0), "paths are listed, but all are empty");
  return signatures.map((each, i) => (paths[i].length > 0 ? { ...each, path: paths[i] } : each));
}

/** decodeInstruction reads one, perhaps still short of a signature. Read its terms before you add yours. */
export function decodeInstruction(bytes: Uint8Array): Instruction {
  return Reader.whole(bytes, "the instruction", (reader) => {
    const body = readBody(reader);
    return { ...body, signatures: readSignatures(reader, body.signatures) };
  });
}

export const decodeBody = (bytes: Uint8Array): Body => Reader.whole(bytes, "the instruction", readBody);

/** readBody takes a draft too, whose first signer may be a cosigner. */
export function readBody(reader: Reader): Body {
  const [terms, checked, expiry, count] = [readTerms(reader), reader.varint(), reader.varint(), reader.varint()];
  check((count & ~hasOwnRefs) <= maxSigners, `the instruction has more than ${maxSigners} signers`);
  const signatures = Array.from({ length: Number(count & ~hasOwnRefs) }, () => readSigner(reader, () => reader.varint()));
  if (count & hasOwnRefs) {
    for (const each of signatures.filter(({ member }) => member !== sender(terms))) {
      const ref = reader.text();
      if (ref) each.own = { ref, checked: reader.varint() };
    }
    check(reader.u8() === ownRefsEnd && signatures.some(({ own }) => own), "the cosigners' refs are malformed");
  }
  return { terms, checked, expiry, signatures };
}

const readSigner = (reader: Reader, readTime: () => bigint): Body["signatures"][number] => ({ member: reader.varint(), keyVersion: reader.varint(), signedAt: readTime() });

export const readSigners = (reader: Reader, readTime: () => bigint): Body["signatures"] => reader.list(maxSigners, () => readSigner(reader, readTime));

/** readTerms calls afterRef where format 1 had one more field. */
export function readTerms(reader: Reader, afterRef?: () => void): Terms {
  const first = reader.u8();
  const kind = kindsByByte.get(first & ~(scheduled | extended));
  check(kind && (!(first & extended) || (extraOf(kind) && kind !== "REGISTER")), "the instruction's kind is unknown");
  const ref = reader.text();
  afterRef?.();
  const fields = Object.fromEntries(kinds[kind].fields.map((field) => [field, codecs[field].read(reader)]));
  if (first & extended || (kind === "REGISTER" && String(fields.asset).length > 3)) fields[extraOf(kind)!] = codecs[extraOf(kind)!].read(reader) as any;
  for (const leg of hasOneLeg(kind) ? (["securities", "cash"] as const) : []) {
    const value = codecs[leg].read(reader);
    if (Object.values(value).some(Boolean)) fields[leg] = value;
  }
  if (first & scheduled) fields.schedule = readSchedule(reader) as any;
  return { kind, ref, ...fields } as Terms;
}

/** isApprovalRef counts bytes, as the ledger does. */
function isApprovalRef(ref: string): boolean {
  return /^~.*\.!.{21}$/s.test(String.fromCharCode(...new TextEncoder().encode(ref)));
}
