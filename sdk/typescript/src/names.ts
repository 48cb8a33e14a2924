// How refs, accounts and assets must be spelt: docs/specification/ledger.md.

import { check } from "./wire.js";

export function checkRef(ref: string, name: string): void {
  const length = typeof ref === "string" ? [...ref].length : 0;
  check(length >= 1 && length <= 35 && !/\p{Surrogate}/u.test(ref), `${name} must be 1 to 35 characters`);
}

export function checkAccount(id: string): void {
  check(typeof id === "string" && /^(?! )[ -~]{1,35}(?<! )$/.test(id), "account must be 1 to 35 printable ASCII characters, with no space at either end");
}

/** checkAnyAccount is checkAccount, but a pledge account's identifier may be longer. */
export function checkAnyAccount(id: string): void {
  const [, source, taker] = (id?.length > 35 && /^(.*)~pledge~(lock|0|[1-9][0-9]{0,19})$/.exec(id)) || [];
  checkAccount(source && !source.includes("~pledge~") && (taker === "lock" || BigInt(taker) < 2n ** 64n) ? source : id);
}

/** What a digit adds to the sum, at an even and at an odd place from the right. */
const luhn = [[0, 1, 2, 3, 4, 5, 6, 7, 8, 9], [0, 2, 4, 6, 8, 1, 3, 5, 7, 9]];

export function checkISIN(isin: string): void {
  check(/^[A-Z]{2}[A-Z0-9]{9}[0-9]$/.test(isin), "isin must be two capital letters, nine capital letters or digits, and a digit");
  let [sum, place] = [0, 0];
  for (let i = isin.length - 1; i >= 0; i--) {
    const code = isin.charCodeAt(i);
    const value = code - (code < 65 ? 48 : 55); // A letter stands for two digits.
    sum += luhn[place++ % 2][value % 10];
    if (value > 9) sum += luhn[place++ % 2][Math.floor(value / 10)];
  }
  check(sum % 10 === 0, "isin has the wrong check digit");
}

export function checkAsset(asset: string): void {
  if (!/^[A-Z]{3}$/.test(asset)) checkISIN(asset);
}
