// The genesis file, which is all that a desk trusts: docs/receipts.md.

import { parseObject } from "./json.js";
import { Calendar } from "./schedule.js";
import { type Parameters, type Table, type Validator, makeTable, parameterNames } from "./table.js";
import { check, fromHex, hash, join, list, sized, u32, u64, u8 } from "./wire.js";

/** A Genesis is also the table of epoch 0. */
export interface Genesis extends Table {
  name: string;
  chainId: Uint8Array;
  /** Each founding member's first key. */
  founders: Map<bigint, Uint8Array>;
  calendar: Calendar;
}

/** parseGenesis takes the file's text, since JSON.parse would round its member ids. */
export function parseGenesis(text: string): Genesis {
  const file = parseObject(text, "the genesis file");
  check(typeof file.name === "string" && file.parameters && file.roles && file.validators?.length > 0, "this is not a genesis file");
  const validators: Validator[] = file.validators.map(parseValidator);
  const id = chainId(file, validators);
  const parameters = Object.fromEntries(parameterNames.map((name) => [name, Number(file.parameters[name])])) as Parameters;
  return {
    ...makeTable(0, id, validators, parameters),
    name: file.name,
    chainId: id,
    founders: new Map((file.members ?? []).map((each: Record<string, any>) => [BigInt(each.id), fromHex(each.key, "a member's key", 32)])),
    calendar: new Calendar(file.time_ms, file.settlement),
  };
}

function parseValidator(entry: Record<string, any>): Validator {
  check(/^(0|[1-9]\d*)$/.test(entry.stake), "a validator's stake is not a whole number");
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

function chainId({ name, bic, time_ms, parameters, members, roles, settlement, opening }: Record<string, any>, validators: Validator[]): Uint8Array {
  const ids = (role: bigint[] | null) => list(role ?? [], (id) => [u64(id)]);
  return hash(
    "tidewater/genesis", sized(name), sized(bic ?? ""), u64(time_ms),
    ...parameterNames.map((each) => (each === "roll_call" ? u8(parameters[each] ? 1 : 0) : u32(parameters[each]))),
    list(validators, (each) => [sized(each.name), u64(each.stake), each.voteKey, each.proofOfPossession, each.networkKey]),
    list<Record<string, any>>(members ?? [], (each) => [u64(each.id), sized(each.name), fromHex(each.key, "a member's key", 32), sized(each.bic ?? "")]),
    ids(roles.issuers), ids(roles.cash_agents), ids(roles.operators), u32(roles.operator_threshold),
    fromHex(opening, "opening", 32), encodeSettlement(settlement ?? {}),
    join(((members ?? []) as Record<string, any>[]).flatMap((each) => (each.weight > 0n ? [u64(each.id), u32(each.weight)] : []))),
    ...(roles.key_recovery_delay_ms > 0n ? [u32(roles.key_recovery_delay_ms)] : []),
  );
}
