// The part of a genesis file that says which chain this one continues: docs/specification/receipts.md.

import { flag, listOf, objectOf, optional, text, whole } from "./shape.js";
import type { Operators, Validator } from "./table.js";
import { check, fromHex, join, sized, u32, u64, u8 } from "./wire.js";

/** A Predecessor is the chain from which a network was migrated. */
export interface Predecessor {
  chainId: Uint8Array;
  /** Its last height. This chain's go on from there. */
  height: bigint;
  /** Unless it is 0, the history before this height was given up. */
  refsSince: bigint;
  /** That of its last block. */
  timeMs: bigint;
  /** The members' keys that it brought in. */
  keys: { member: bigint; version: bigint; key: Uint8Array }[];
  operators: Operators;
}

const keysShape = optional(listOf(objectOf({ member: whole, version: optional(whole), key: text })));

export const predecessorShape = objectOf({
  chain_id: text, epoch: text, block: text, height: whole, time_ms: whole, history: text, refs_since: optional(whole),
  founders: whole, operators: keysShape, operator_threshold: whole, keys: keysShape, amendments: optional(listOf(text)),
  seats: optional(listOf(objectOf({ validator: whole, convicted: optional(flag), retired: optional(flag), peer: optional(text), api: optional(text), region: optional(text), ledger: optional(text) }))),
});

type Parsed = Record<string, any>;

const parseKeys = (keys?: Parsed[]): Predecessor["keys"] =>
  (keys ?? []).map(({ member, version = 0n, key }) => ({ member, version, key: fromHex(key, "a member's key", 32) }));

/** inherit gives the validators the addresses that they had published on the old chain. */
export function inherit(old: Parsed, validators: Validator[]): Predecessor {
  for (const seat of old.seats ?? []) {
    check(seat.validator < validators.length, `there is no validator ${seat.validator}`);
    validators[seat.validator].api = seat.api || undefined;
  }
  const operators = { keys: new Map(parseKeys(old.operators).map(({ member, key }) => [member, key])), threshold: Number(old.operator_threshold) };
  return { chainId: fromHex(old.chain_id, "chain_id", 32), height: old.height, refsSince: old.refs_since ?? 0n, timeMs: old.time_ms, keys: parseKeys(old.keys), operators };
}

/** encodePredecessor gives what it adds to the chain's id. */
export function encodePredecessor(old: Parsed): Uint8Array {
  const keys = (all: Predecessor["keys"]) => join([u32(all.length), ...all.flatMap(({ member, version, key }) => [u64(member), u64(version), key])]);
  const seats: Parsed[] = old.seats ?? [];
  return join([
    "tidewater/predecessor", ...["chain_id", "epoch", "block", "history"].map((name) => fromHex(old[name], name, 32)),
    u64(old.height), u64(old.time_ms), u64(old.refs_since ?? 0), u32(old.founders), u32(old.operator_threshold),
    keys(parseKeys(old.operators)), keys(parseKeys(old.keys)), u32(seats.length),
    ...seats.flatMap((seat) => [u32(seat.validator), u8((seat.convicted ? 1 : 0) + (seat.retired ? 2 : 0)), ...["peer", "api", "region", "ledger"].map((name) => sized(seat[name] ?? ""))]),
    ...(old.amendments ?? []).map((each: string) => sized(fromHex(each, "an amendment"))),
  ]);
}
