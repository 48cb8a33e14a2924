// The draws of an iteration's committee, and of the batchers: docs/specification/receipts.md and protocol.md.

import { type Table, holders } from "./table.js";
import { Reader, hash, u32, u64 } from "./wire.js";

function* words(seed: Uint8Array): Generator<bigint, never> {
  for (let counter = 0; ; counter++) {
    const reader = new Reader(hash(seed, u64(counter)), "a hash");
    for (let word = 0; word < 4; word++) yield reader.u64();
  }
}

/** drawCommittee gives the number of seats that each validator holds. */
export function drawCommittee(chainId: Uint8Array, table: Table, height: bigint, iteration: number): bigint[] {
  const { validators, totalStake } = table;
  const stream = words(hash("tidewater/committee", chainId, u64(height), u32(iteration)));
  const below = (n: bigint) => (stream.next().value * n) >> 64n;

  const line = holders(validators);
  for (let i = line.length - 1; i >= 1; i--) {
    const j = Number(below(BigInt(i + 1)));
    [line[i], line[j]] = [line[j], line[i]];
  }

  const offset = below(totalStake);
  const size = BigInt(table.parameters.committee_seats);
  const seats = validators.map(() => 0n);
  let place = -1;
  let passed = 0n;
  for (let seat = 0n; seat < size; seat++) {
    const point = (seat * totalStake + offset) / size;
    while (passed <= point) passed += validators[line[++place]].stake;
    seats[line[place]]++;
  }
  return seats;
}

const [batcherCount, dutyPercent] = [32, 60n];

/** drawBatchers gives the relays that desks prefer. Each relay that has desks costs every other some packets for each block. */
export function drawBatchers(chainId: Uint8Array, { validators, totalStake, relays }: Table): number[] {
  const dutyAt = (cap: bigint, relay: number) => (validators[relay].stake < cap ? validators[relay].stake : cap);
  const sumAt = (cap: bigint) => relays.reduce((sum, relay) => sum + dutyAt(cap, relay), 0n);
  let cap = 1n;
  for (let high = totalStake; cap < high;) {
    const middle = (cap + high) / 2n;
    if (100n * sumAt(middle) >= totalStake * dutyPercent) high = middle;
    else cap = middle + 1n;
  }
  const [stream, order, count] = [words(hash("tidewater/batchers", chainId, u64(0n), u32(0))), [...relays], Math.min(relays.length, batcherCount)];
  for (let next = 0, left = sumAt(cap); next < count; left -= dutyAt(cap, order[next++])) {
    let drawn = next;
    for (let point = (stream.next().value * left) >> 64n; point >= dutyAt(cap, order[drawn]); drawn++) point -= dutyAt(cap, order[drawn]);
    [order[next], order[drawn]] = [order[drawn], order[next]];
  }
  return order.slice(0, count);
}
