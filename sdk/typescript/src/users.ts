// What a member's users may do: docs/specification/users.md.

import { checkAccount, checkAsset, checkRef } from "./names.js";
import { describeTime, maxTime } from "./schedule.js";
import { type Reader, check, checkFlags, checkNames, join, list, sized, u8, varint } from "./wire.js";

const roles = ["read", "instruct", "approve", "root"] as const;
const maxListed = 16;

/** Users' numbers start here, and stand in place of a key's version. */
export const firstUser = 1024n;

export const userNumber = (key: Uint8Array): bigint => firstUser + BigInt((key[0] << 12) | (key[1] << 4) | (key[2] >> 4));

export interface Rights {
  name: string;
  role: (typeof roles)[number];
  /** In milliseconds since 1970, or 0 for no end. */
  until: bigint;
  /** What its refs must start with. */
  prefix: string;
  /** Each may end in *. None means all. */
  accounts: string[];
  unlimited: boolean;
  /** An asset is a currency, an ISIN, or "bonds". */
  limits: { asset: string; each: bigint; daily: bigint }[];
}

export interface Policy { roots: number; approveFreeDeliveries: boolean }

export const rightsCodec = {
  write: ({ name, role, until, prefix, accounts, unlimited, limits }: Rights): Uint8Array => join([
    sized(name), u8(roles.indexOf(role) + 1), varint(until), sized(prefix), list(accounts, (each) => [sized(each)]),
    u8(unlimited ? 1 : 0), list(limits, ({ asset, each, daily }) => [sized(asset), varint(each), varint(daily)]),
  ]),
  read: (reader: Reader): Rights => ({
    name: reader.text(), role: roles[reader.u8() - 1], until: reader.varint(), prefix: reader.text(), accounts: reader.list(maxListed, () => reader.text()),
    unlimited: reader.flag(), limits: reader.list(maxListed, () => ({ asset: reader.text(), each: reader.varint(), daily: reader.varint() })),
  }),
  check({ name, role, until, prefix, accounts, unlimited, limits, ...others }: Rights): void {
    checkNames(others, "a user", []);
    check(roles.includes(role), "role must be read, instruct, approve or root");
    checkFlags({ unlimited });
    check(until <= maxTime, "until must be a time from 1970 to 9999, in milliseconds");
    check(accounts.length <= maxListed && limits.length <= maxListed, `a user has at most ${maxListed} accounts, and as many limits`);
    check(!accounts.some((each) => /,|\*./.test(each)), "an account has a comma, or a * that is not at its end");
    for (const each of [name, ...accounts]) checkAccount(each);
    for (const limit of limits) checkNames(limit, "a limit", ["asset", "each", "daily"]);
    for (const { asset } of limits) if (asset !== "bonds") checkAsset(asset);
    if (prefix) checkRef(prefix, "prefix");
    const hasLimits = unlimited || limits.length > 0;
    check(role !== "root" || !(until || prefix || accounts.length > 0 || hasLimits), "a root has no expiry, prefix, accounts or limits");
    check(role !== "read" || !hasLimits, "a user that only reads has no limits");
    check(role === "read" || prefix !== "" || accounts.length === 0, "a user that is limited to some accounts needs a prefix");
    check(!unlimited || limits.length === 0, "an unlimited user has no limits");
    check(new Set(limits.map(({ asset }) => asset)).size === limits.length, "an asset is repeated among the limits");
    check(limits.every(({ each, daily }) => each <= daily && daily < 10n ** 18n), "a day's limit must be at least that of one instruction, and have at most 18 digits");
  },
};

export const policyCodec = {
  write: ({ roots, approveFreeDeliveries }: Policy): Uint8Array => join([u8(roots), u8(approveFreeDeliveries ? 1 : 0)]),
  read: (reader: Reader): Policy => ({ roots: reader.u8(), approveFreeDeliveries: reader.flag() }),
  check({ roots, approveFreeDeliveries, ...others }: Policy): void {
    checkNames(others, "a policy", []);
    check(roots >= 1 && roots <= maxListed, `roots must be 1 to ${maxListed}`);
    check(typeof approveFreeDeliveries === "boolean", "approveFreeDeliveries must be true or false");
  },
};

/** describeRights names them as a receipt's file does. */
export const describeRights = (key: Uint8Array, { name, role, until, prefix, accounts, unlimited, limits }: Rights): object => ({
  user: userNumber(key), name, role, until: describeTime(until), prefix: prefix || undefined, accounts: accounts.join() || undefined,
  limits: unlimited ? "unlimited" : limits.map(({ asset, each, daily }) => `${asset}=${each}/${daily}`).join(" ") || undefined,
});
