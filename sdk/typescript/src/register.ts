// Bonds, currencies and members: docs/specification/register.md.

import type { Codec } from "./instruction.js";
import { dateOf, dayOf, maxDay } from "./schedule.js";
import { check, join, sized, varint } from "./wire.js";

export interface BondTerms {
  /** That of its face amount. */
  currency: string;
  /** Such as "2032-03-15". A perpetual bond has none. */
  maturity?: string;
  /** The least that can be issued or traded at once. Every such quantity is a multiple of `multiple`. */
  minimum: bigint;
  multiple: bigint;
  /** 2 for a bond whose quantities are hundredths of face amount. Left out for whole units. It needs protocol version 4. */
  faceDecimals?: number;
}

export const bondTermsCodec: Codec<BondTerms> = {
  write: ({ currency, maturity, minimum, multiple, faceDecimals }) => join([
    sized(currency), varint(maturity === undefined ? 0 : dayOf(maturity)), varint(minimum), ...(faceDecimals ? [varint(0), varint(faceDecimals)] : []), varint(multiple),
  ]),
  read(reader) {
    const [currency, day, minimum, multiple] = [reader.text(), reader.varint(), reader.varint(), reader.varint()];
    check(day <= maxDay, "the maturity is malformed");
    const terms = { currency, ...(day > 0n && { maturity: dateOf(Number(day)) }), minimum };
    if (multiple > 0n) return { ...terms, multiple };
    const faceDecimals = Number(reader.varint());
    check(faceDecimals >= 1 && faceDecimals <= 5, "the face decimals are malformed");
    return { ...terms, faceDecimals, multiple: reader.varint() };
  },
  check({ currency, maturity: _, minimum, multiple, faceDecimals = 0, ...others }) {
    check(Number.isInteger(faceDecimals) && faceDecimals >= 0 && faceDecimals <= 5, "faceDecimals must be from 0 to 5");
    check(Object.keys(others).length === 0, `a bond's terms have no ${Object.keys(others)[0]}`);
    check(/^[A-Z]{3}$/.test(currency), "currency must be three capital letters");
    check(multiple >= 1n && minimum >= multiple && minimum < 10n ** 18n && minimum % multiple === 0n, "minimum must be a multiple of multiple, and both from 1 to 10^18 - 1");
  },
};

export const nameCodec: Codec<string> = {
  write: sized,
  read: (reader) => reader.text(),
  check: (name) => check(typeof name === "string" && /^[^\p{Cc}\p{Surrogate}]+$/u.test(name) && join([name]).length <= 140, "name must have 1 to 140 bytes, without control characters"),
};

/** An Asset is a bond or a currency. Only a bond that has had a REGISTER has terms. */
export interface Asset { asset: string; owner?: bigint; terms?: BondTerms; repaid: boolean }

export interface Member { member: bigint; name: string; bic: string; suspended: boolean; roles: ("issuer" | "cash-agent" | "operator" | "supervisor")[] }

export const parseAsset = ({ asset, owner, currency, maturity, minimum, multiple, faceDecimals, repaid = false }: Record<string, any>): Asset => ({
  asset, repaid, ...(owner !== undefined && { owner: BigInt(owner) }),
  ...(currency && { terms: { currency, ...(maturity && { maturity }), minimum: BigInt(minimum), multiple: BigInt(multiple), ...(faceDecimals && { faceDecimals }) } }),
});

export const parseMember = ({ member = 0, name = "", bic = "", suspended = false, roles = [] }: Record<string, any>): Member => ({ member: BigInt(member), name, bic, suspended, roles });
