// The list of nodes that is published beside the genesis file.

import type { Genesis } from "./genesis.js";
import { check } from "./wire.js";

/** relayNodes gives the relays' URLs from the text of addresses.csv. The order is random, so that desks spread over them. */
export function relayNodes(genesis: Genesis, addresses: string): string[] {
  const [columns, ...rows] = addresses.trim().split(/\r?\n/).map((line) => line.split(","));
  const [validator, api] = [columns.indexOf("validator"), columns.indexOf("api")];
  check(validator >= 0 && api >= 0, "the list of addresses needs the columns validator and api");
  const relays = new Set(genesis.relays);
  return rows
    .filter((row) => relays.has(Number(row[validator])) && row[api])
    .map((row) => ({ url: row[api], place: Math.random() }))
    .sort((a, b) => a.place - b.place)
    .map(({ url }) => url);
}
