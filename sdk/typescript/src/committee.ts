// The draw of an iteration's committee: docs/specification/receipts.md.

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
