// Trades that are paid outside the ledger: docs/specification/locks.md.

import { sha256 } from "@noble/hashes/sha2.js";
import type { Account, Codec, Securities, Terms } from "./instruction.js";
import { check, checkNames, equal, fromHex, join, sized, toHex, varint } from "./wire.js";

/** A Lock makes a free delivery one against a payment elsewhere. Its agent reveals the secret of one of the two hashes. */
export interface Lock { agent: bigint; currency: string; amount: bigint; deliverHash: Uint8Array; returnHash: Uint8Array }

type Payment = Pick<Lock, "agent" | "currency" | "amount">;

const writePayment = ({ agent, currency, amount }: Payment): Uint8Array => join([varint(agent), sized(currency), varint(amount)]);

export const lockCodec: Codec<Lock> = {
  write: (lock) => join([writePayment(lock), lock.deliverHash, lock.returnHash]),
  read: (reader) => ({ agent: reader.varint(), currency: reader.text(), amount: reader.varint(), deliverHash: reader.hash(), returnHash: reader.hash() }),
  check(lock) {
    checkNames(lock, "a lock", ["agent", "currency", "amount", "deliverHash", "returnHash"]);
    check(/^[A-Z]{3}$/.test(lock.currency) && lock.amount >= 1n && lock.amount < 10n ** 18n, "a lock needs a currency, and an amount from 1 to 10^18 - 1");
    check([lock.deliverHash, lock.returnHash].every((hash) => hash?.length === 32 && hash.some(Boolean)) && !equal(lock.deliverHash, lock.returnHash), "a lock needs two different hashes of 32 bytes");
  },
};

export function checkLock(terms: Terms): void {
  if (!("lock" in terms) || !terms.lock) return;
  const { from, to, lock, schedule = {} } = terms;
  check(lock.agent !== from.member && lock.agent !== to.member, "the agent must be another member than the seller and the buyer");
  check(from.member !== to.member || from.account !== to.account, "a lock is between two accounts");
  check(Boolean(schedule.commonRef) && !schedule.partial && !schedule.with, "a trade with a lock needs a commonRef, and settles neither in parts nor with another");
}

/** askAgent gives the lock for a trade's terms, with the hashes of the agent at a URL. That is sent only a digest, and needs no trust. */
export async function askAgent(url: string, trade: { from: Account; to: Account; securities: Securities; commonRef: string }, payment: Payment, signal?: AbortSignal): Promise<Lock> {
  const { from, to, securities, commonRef } = trade;
  const accounts = [from, to].flatMap(({ member, account }) => [varint(member), sized(account)]);
  const deal = sha256(join(["tidewater deal 1\0", ...accounts, sized(securities.isin), varint(securities.quantity), sized(commonRef), writePayment(payment)]));
  const response = await fetch(`${url.replace(/\/$/, "")}/hashes`, { method: "POST", body: JSON.stringify([toHex(deal)]), signal, redirect: "error" });
  check(response.ok, `the agent says ${response.status}`);
  const [hashes] = (await response.json()) as Record<string, string>[];
  return { ...payment, deliverHash: fromHex(hashes.deliver_hash, "deliver_hash"), returnHash: fromHex(hashes.return_hash, "return_hash") };
}

export const describeLock = (lock?: Lock): object | undefined =>
  lock && { agent: lock.agent, outside_currency: lock.currency, outside_amount: lock.amount, deliver_hash: toHex(lock.deliverHash), return_hash: toHex(lock.returnHash) };
