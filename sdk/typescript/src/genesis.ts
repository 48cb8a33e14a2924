// The genesis file, which is all that a desk trusts: docs/specification/receipts.md.

import { Calendar, encodeHours } from "./calendar.js";
import { parseObject } from "./json.js";
import { type Predecessor, encodePredecessor, inherit, predecessorShape } from "./predecessor.js";
import { type Shape, decimal, flag, listOf, objectOf, optional, text, whole } from "./shape.js";
import { type Format, type Parameters, type Table, type Validator, approving, formatOf, isFlag, makeTable, parameterNames } from "./table.js";
import { check, fromHex, hash, join, list, sized, u32, u64, u8 } from "./wire.js";

/** A Genesis is also the table of epoch 0. */
export interface Genesis extends Table {
  name: string;
  chainId: Uint8Array;
  /** Each founding member's first key. */
  founders: Map<bigint, Uint8Array>;
  calendar: Calendar;
  /** A file of format 1 serves only to verify old proofs. */
  format: Format;
  predecessor?: Predecessor;
}

const fileShape = (format: Format): Shape => objectOf({
  name: text, bic: optional(text), time_ms: whole, opening: text,
  parameters: objectOf(Object.fromEntries(parameterNames[format].map((name) => [name, isFlag(name) ? flag : whole]))),
  validators: listOf(objectOf({ name: text, stake: decimal, vote_key: text, proof_of_possession: text, network_key: text })),
  members: listOf(objectOf({ id: whole, name: text, key: text, bic: optional(text), weight: optional(whole) })),
  roles: objectOf({
    issuers: listOf(whole), cash_agents: listOf(whole), operators: listOf(whole), operator_threshold: whole, key_recovery_delay_ms: optional(whole),
    supervisors: optional(listOf(whole)),
  }),
  settlement: optional(objectOf({
    day_ms: optional(whole), closed_at_weekends: optional(flag), holidays: optional(listOf(text)),
    zone: optional(objectOf({ name: text, offsets: listOf(text) })), day_change: optional(text), dvp_cutoff: optional(text), fop_cutoff: optional(text),
    tolerances: optional(listOf(objectOf({ currency: text, threshold: optional(decimal), small: optional(decimal), large: optional(decimal) }))),
    max_open: optional(whole), max_accounts: optional(whole), max_positions: optional(whole),
  })),
  predecessor: optional(predecessorShape), protocol_version: optional(whole), approved_relays: optional(listOf(whole)),
});

/** parseGenesis takes the file's text, since JSON.parse would round its member ids. */
export function parseGenesis(json: string): Genesis {
  const file = parseObject(json, "the genesis file");
  check(file.validators?.length > 0, "this is not a genesis file");
  const format = formatOf(file.parameters ?? {});
  fileShape(format)(file, "the genesis file");
  const validators = approving(file.validators.map(parseValidator), file.approved_relays ?? []);
  const id = chainId(file, validators);
  const parameters = Object.fromEntries(parameterNames[format].map((name) => [name, Number(file.parameters[name])])) as Parameters;
  const predecessor = file.predecessor && inherit(file.predecessor, validators);
  const founders = parseFounders(file.members ?? []);
  const operators = { keys: new Map([...founders].filter(([member]) => file.roles.operators?.includes(member))), threshold: Number(file.roles.operator_threshold) };
  return {
    ...makeTable(0, id, validators, parameters, predecessor?.operators ?? operators, Number(file.protocol_version ?? (format === 1 ? 1 : 2))),
    name: file.name,
    chainId: id,
    founders,
    calendar: new Calendar(file.time_ms, file.settlement),
    format,
    predecessor,
  };
}

/** calendarOf spares a page the keys of a large genesis file. */
export function calendarOf(json: string): Calendar {
  const { time_ms, settlement } = parseObject(json, "the genesis file");
  return new Calendar(time_ms, settlement);
}

function parseFounders(members: Record<string, any>[]): Map<bigint, Uint8Array> {
  const founders = new Map(members.map((each) => [each.id, fromHex(each.key, "a member's key", 32)]));
  check(founders.size === members.length, "two members have one id");
  return founders;
}

function parseValidator(entry: Record<string, any>): Validator {
  return {
    name: entry.name,
    stake: BigInt(entry.stake),
    voteKey: fromHex(entry.vote_key, "vote_key", 96),
    proofOfPossession: fromHex(entry.proof_of_possession, "proof_of_possession", 48),
    networkKey: fromHex(entry.network_key, "network_key", 32),
  };
}

function encodeSettlement({ day_ms, closed_at_weekends, holidays, tolerances, max_open, max_accounts, max_positions }: Record<string, any>): Uint8Array {
  const rules = join([
    u32(day_ms ?? 0), u8(closed_at_weekends ? 1 : 0), list<string>(holidays ?? [], (date) => [sized(date)]),
    list<Record<string, any>>(tolerances ?? [], (each) => [sized(each.currency), ...[each.threshold, each.small, each.large].map((amount) => u64(BigInt(amount ?? 0)))]),
    u32(max_open ?? 0), u32(max_accounts ?? 0), u32(max_positions ?? 0),
  ]);
  return rules.some((byte) => byte !== 0) ? join(["tidewater/settlement", rules]) : new Uint8Array();
}

function chainId({ name, bic, time_ms, parameters, members, roles, settlement, opening, predecessor, protocol_version, approved_relays }: Record<string, any>, validators: Validator[]): Uint8Array {
  const ids = (role: bigint[] | null) => list(role ?? [], (id) => [u64(id)]);
  return hash(
    "tidewater/genesis", sized(name), sized(bic ?? ""), u64(time_ms),
    ...parameterNames[formatOf(parameters)].map((each) => (isFlag(each) ? u8(parameters[each] ? 1 : 0) : u32(parameters[each]))),
    list(validators, (each) => [sized(each.name), u64(each.stake), each.voteKey, each.proofOfPossession, each.networkKey]),
    list<Record<string, any>>(members ?? [], (each) => [u64(each.id), sized(each.name), fromHex(each.key, "a member's key", 32), sized(each.bic ?? "")]),
    ids(roles.issuers), ids(roles.cash_agents), ids(roles.operators), u32(roles.operator_threshold),
    fromHex(opening, "opening", 32), encodeSettlement(settlement ?? {}), encodeHours(settlement ?? {}),
    join(((members ?? []) as Record<string, any>[]).flatMap((each) => (each.weight > 0n ? [u64(each.id), u32(each.weight)] : []))),
    ...(roles.key_recovery_delay_ms > 0n ? [u32(roles.key_recovery_delay_ms)] : []),
    predecessor ? encodePredecessor(predecessor) : "",
    protocol_version === undefined ? "" : join(["tidewater/version", u32(protocol_version)]),
    approved_relays?.length ? join(["tidewater/relays", list<bigint>(approved_relays, (validator) => [u32(validator)])]) : "",
    roles.supervisors?.length ? join(["tidewater/supervisors", ids(roles.supervisors)]) : "",
  );
}
