// How refs, accounts and assets must be spelt: docs/ledger.md.

import { check } from "./wire.js";

export function checkRef(ref: string, name: string): void {
  const length = [...ref].length;
  check(length >= 1 && length <= 35 && !/\p{Surrogate}/u.test(ref), `${name} must be 1 to 35 characters`);
}

export function checkAccount(id: string): void {
  check(typeof id === "string" && /^(?! )[ -~]{1,35}(?<! )$/.test(id), "account must be 1 to 35 printable ASCII characters, with no space at either end");
}

export function checkISIN(isin: string): void {
  check(/^[A-Z]{2}[A-Z0-9]{9}[0-9]$/.test(isin), "isin must be two capital letters, nine capital letters or digits, and a digit");
  const digits = [...isin].flatMap((character) => [...String(parseInt(character, 36))]).map(Number).reverse();
  const sum = digits.map((digit, place) => digit << place % 2).reduce((sum, n) => sum + (n > 9 ? n - 9 : n), 0);
  check(sum % 10 === 0, "isin has the wrong check digit");
}

export function checkAsset(asset: string): void {
  if (!/^[A-Z]{3}$/.test(asset)) checkISIN(asset);
}
