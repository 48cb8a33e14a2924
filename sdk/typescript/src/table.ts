// The stake table of one epoch, and the change that makes the next from it: docs/specification/receipts.md.

import { checkPossession } from "./keys.js";
import { Reader, check, equal, hash, hashSize, list, sized, toHex, u32 } from "./wire.js";

export interface Validator {
  name: string;
  /** Zero if it has retired, or has yet to join. */
  stake: bigint;
  voteKey: Uint8Array;
  proofOfPossession: Uint8Array;
  networkKey: Uint8Array;
  /** Where it serves desks, if it has said so on the chain. */
  api?: string;
  /** Once any validator is approved, no other can be a relay. */
  isApproved?: boolean;
}

const sharedParameters = [
  "block_interval_ms", "committee_seats", "sequential_iterations", "parallel_iterations", "iteration_timeout_ms",
  "max_iteration_timeout_ms", "emergency_wait_ms", "clock_tolerance_ms", "roll_call", "relay_stake_percent", "check_stake_percent",
  "minimum_relays", "preferred_relays", "uplinks",
  "collectors", "max_block_batches", "max_block_bytes", "checkpoint_interval",
] as const;

/** The parameters of each format, in the order of their bytes. */
export const parameterNames = { 1: [...sharedParameters, "ref_window_ms", "refs_kept"], 2: [...sharedParameters, "refs_kept", "observers"] } as const;

export type Format = keyof typeof parameterNames;

export const formatOf = (parameters: object): Format => (Object.hasOwn(parameters, "ref_window_ms") ? 1 : 2);
export const isFlag = (parameter: string): boolean => parameter === "roll_call" || parameter === "observers";

export type Parameters = Record<(typeof parameterNames)[2][number], number>;

/** Operators sign a restart, so many of them with these keys. */
export interface Operators { keys: Map<bigint, Uint8Array>; threshold: number }

export interface Table {
  /** Its number and its id. Those of the genesis are 0 and the chain's id. */
  epoch: number;
  id: Uint8Array;
  validators: Validator[];
  totalStake: bigint;
  /** The protocol version. */
  version: number;
  parameters: Parameters;
  /** The numbers of the validators that keep a ledger, largest first. Only they serve desks. */
  relays: number[];
  operators: Operators;
}

export function makeTable(epoch: number, id: Uint8Array, validators: Validator[], parameters: Parameters, operators: Operators, version: number): Table {
  const totalStake = validators.reduce((total, each) => total + each.stake, 0n);
  check(totalStake > 0n, "no validator has any stake");
  check(parameters.check_stake_percent >= 34 && parameters.committee_seats >= 100, "the parameters would let too little stake sign");
  return { epoch, id, validators, totalStake, version, parameters, operators, relays: chooseRelays(validators, totalStake, parameters, version) };
}

/** checkPercent is the least share of all stake whose ledger nodes vouch for a block. */
export const checkPercent = ({ check_stake_percent }: Parameters, version: number): number => Math.max(check_stake_percent, version < 4 ? 0 : 37);

const validatorsPerRelay = 16;

/**
 * chooseRelays takes the largest validators until they hold their share of stake, and are enough in number.
 * Beyond the preferred number, that share is only what checks a block plus what a quorum can do without.
 */
function chooseRelays(validators: Validator[], totalStake: bigint, parameters: Parameters, version: number): number[] {
  const largestFirst = holders(validators).sort((a, b) => Number(validators[b].stake - validators[a].stake));
  const forLeaves = Math.min(Math.floor(largestFirst.length / validatorsPerRelay), version < 4 ? Infinity : parameters.preferred_relays);
  const atLeast = Math.max(parameters.minimum_relays, forLeaves);
  const percent = (share: number) => (totalStake * BigInt(share) + 99n) / 100n;
  const needed = percent(checkPercent(parameters, version)) + (totalStake - 1n) / 3n;
  const relays: number[] = [];
  let held = 0n;
  const anyMay = !validators.some((each) => each.isApproved);
  for (const validator of largestFirst.filter((index) => anyMay || validators[index].isApproved)) {
    const wantsSlack = relays.length < parameters.preferred_relays && held < percent(parameters.relay_stake_percent);
    if (relays.length >= atLeast && held >= needed && !wantsSlack) break;
    relays.push(validator);
    held += validators[validator].stake;
  }
  return relays;
}

/** approving gives the validators with a new list of those that may be relays. */
export function approving(validators: Validator[], numbers: bigint[]): Validator[] {
  check(numbers.every((each, i) => each < validators.length && (i === 0 || each > numbers[i - 1])), "the approved relays are not validators in rising order");
  const approved = new Set(numbers.map(Number));
  return validators.map(({ isApproved: _, ...each }, index) => (approved.has(index) ? { ...each, isApproved: true } : each));
}

/** holders gives the numbers of the validators that have stake. */
export const holders = (validators: Validator[]): number[] => [...validators.keys()].filter((index) => validators[index].stake > 0n);

const keysOfTables = new WeakMap<Table, Map<string, number>>();

/** validatorsByKey gives each validator's number by its network key, in hexadecimal. */
export function validatorsByKey(table: Table): Map<string, number> {
  if (!keysOfTables.has(table)) keysOfTables.set(table, new Map(table.validators.map((validator, index) => [toHex(validator.networkKey), index])));
  return keysOfTables.get(table)!;
}

/** observerNumber is what an observer has in place of a validator's index, for Archive.validator. */
export function observerNumber(key: string): number {
  return (Number.parseInt(key.slice(0, 8), 16) | 0x8000_0000) >>> 0;
}

export interface Change { epoch: number; base: Uint8Array; amendments: Uint8Array[]; id: Uint8Array }

const maxAmendments = 1024;
export const maxValidators = 16_384;
export const maxOperators = 64;
const maxBuilds = 256;
/** No ledger makes a change with more. Each takes some 40 ms to check, before the seal can show the change to be false. */
const maxNewKeys = 32;

export function readChange(reader: Reader): Change {
  const [epoch, base, amendments] = [reader.u32(), reader.hash(), reader.list(maxAmendments, () => reader.sized())];
  check(amendments.length > 0, "a change has no amendment");
  return { epoch, base, amendments, id: hash("tidewater/change", u32(epoch), base, list(amendments, (each) => [sized(each)])) };
}

/** A Draft is a table while a change is being made to it. Its rows are replaced, never modified. */
interface Draft { validators: Validator[]; version: number; parameters: Parameters; operators: Operators; newKeys: Pick<Validator, "name" | "voteKey" | "proofOfPossession">[] }

/**
 * applyChange gives the table that a change would make. It leaves the amendments' authority to the seal that
 * follows. But it checks every proof of possession, since a key without one could forge that very seal.
 * Those checks are slow, so it yields before each.
 */
export function* applyChange(base: Table, change: Change): Generator<void, Table> {
  check(equal(change.base, base.id) && change.epoch > base.epoch, `the handover to epoch ${change.epoch} does not follow epoch ${base.epoch}`);
  const draft: Draft = { validators: [...base.validators], version: base.version, parameters: base.parameters, operators: base.operators, newKeys: [] };
  for (const amendment of change.amendments) {
    const { kind, terms } = Reader.whole(amendment, "an amendment", (reader) => readAmendment(reader, formatOf(base.parameters)));
    Reader.whole(terms, "an amendment", (reader) => amend[kind](draft, reader));
  }
  for (const key of draft.newKeys) {
    yield;
    checkPossession(key);
  }
  return makeTable(change.epoch, change.id, draft.validators, draft.parameters, draft.operators, draft.version);
}

export const readStakes = (terms: Reader): [number, bigint][] => terms.list(maxValidators, () => [Number(terms.varint()), terms.varint()]);

/** amendStakes gives the table that a restart makes. */
export function amendStakes(base: Table, epoch: number, id: Uint8Array, stakes: [number, bigint][]): Table {
  const validators = [...base.validators];
  for (const [index, stake] of stakes) update({ validators }, index, { stake });
  return makeTable(epoch, id, validators, base.parameters, base.operators, base.version);
}

function readAmendment(reader: Reader, format: Format): { kind: number; terms: Uint8Array } {
  const [kind, , terms] = [reader.u8(), reader.take(format === 1 ? 8 : 16), reader.sized()]; // Its serial, and since format 2 the one before.
  check(kind in amend, `an amendment is of kind ${kind}, which is perhaps of a later protocol version than this client's`);
  reader.list(maxOperators, () => reader.take(8 + 64)); // who approved it, and their signatures
  if (kind === 4) reader.take(voteSignatureSize);
  return { kind, terms };
}

const readOperator = (terms: Reader): [bigint, Uint8Array] => [terms.u64(), terms.take(32)];

const amend: Record<number, (draft: Draft, terms: Reader) => void> = {
  1: function setStakes(draft, terms) {
    terms.list(maxValidators, () => draft.validators.push({ name: terms.text(), stake: terms.varint(), ...readKeys(draft, terms) }));
    for (const [index, stake] of readStakes(terms)) update(draft, index, { stake });
  },
  2: function setOperators(draft, terms) {
    draft.operators = { keys: new Map(terms.list(maxOperators, () => readOperator(terms))), threshold: terms.u32() };
  },
  3: function upgrade(draft, terms) {
    draft.version = terms.u32();
    terms.take(8); // the earliest height
    draft.parameters = Object.fromEntries(parameterNames[formatOf(draft.parameters)].map((name) => [name, isFlag(name) ? Number(terms.flag()) : terms.u32()])) as Parameters;
  },
  4: function rotateKeys(draft, terms) {
    update(draft, Number(terms.varint()), readKeys(draft, terms));
  },
  5: function replaceOperatorKey(draft, terms) {
    draft.operators = { ...draft.operators, keys: new Map([...draft.operators.keys, readOperator(terms)]) };
  },
  6: function convict(draft, terms) {
    terms.take(statementSize);
    const signer = terms.u32();
    terms.take(voteSignatureSize + statementSize);
    check(terms.u32() === signer, "the votes of the evidence have different signers");
    terms.take(voteSignatureSize + 2 * hashSize);
    update(draft, signer, { stake: 0n });
  },
  8: function setBuilds(_, terms) {
    terms.list(maxBuilds, () => terms.text()); // those that are approved
    terms.list(maxBuilds, () => terms.text()); // and withdrawn
    terms.list(maxValidators, () => terms.varint()); // the canaries
    terms.take(4 + 1); // the time of a trial, and whether this is urgent
  },
  9: function setRelays(draft, terms) {
    draft.validators = approving(draft.validators, terms.list(maxValidators, () => terms.varint()));
  },
};

export const statementSize = 53;
const voteSignatureSize = 96;

function readKeys(draft: Draft, terms: Reader): Omit<Validator, "name" | "stake"> {
  check(draft.newKeys.length < maxNewKeys, `a change has over ${maxNewKeys} vote keys`);
  const [voteKey, proofOfPossession, networkKey] = [terms.take(96), terms.take(48), terms.take(32)];
  const [, api] = [terms.text(), terms.text(), terms.text(), terms.text()]; // for peers, for desks, the region, and for ledger nodes
  draft.newKeys.push({ name: `with the new key ${toHex(voteKey).slice(0, 16)}`, voteKey, proofOfPossession });
  return { voteKey, proofOfPossession, networkKey, api: api || undefined };
}

function update({ validators }: Pick<Draft, "validators">, index: number, values: Partial<Validator>): void {
  check(index < validators.length, `there is no validator ${index}`);
  validators[index] = { ...validators[index], ...values };
}
