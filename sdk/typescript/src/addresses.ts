// The list of nodes that is published beside the genesis file.

import { parse } from "csv-parse/browser/esm/sync";
import type { Table } from "./table.js";
import { Invalid, check } from "./wire.js";

/** withoutSlash gives the one spelling of a node's URL. */
export const withoutSlash = (node: string): string => node.replace(/\/+$/, "");

function rowsOf(addresses: string): string[][] {
  try {
    return parse(addresses.replace(/^\ufeff?(sep=.\s)?/, ""), {
      delimiter: /[,;\t]/.exec(addresses)?.[0], record_delimiter: ["\r\n", "\n", "\r"], relax_column_count: true, skip_records_with_empty_values: true,
    }).map((row) => row.map((field) => field.trim()));
  } catch (error) {
    throw new Invalid(`the list of addresses is not CSV: ${(error as Error).message}`);
  }
}

/** listedNodes gives each validator's URL by its number, from the text of addresses.csv, or that of its standby. */
export function listedNodes(addresses: string, which: "api" | "standby" = "api"): Map<number, string> {
  const [columns = [], ...rows] = rowsOf(addresses);
  const [validator, api, url] = ["validator", "api", which].map((name) => columns.findIndex((column) => column.toLowerCase() === name));
  check(validator >= 0 && api >= 0, "the list of addresses needs the columns validator and api");
  return new Map(rows.filter((row) => row[url]).map((row) => [Number(row[validator]), withoutSlash(row[url])]));
}

/**
 * relayNodes gives the URLs of a table's relays, such as the genesis's. An address that one has published on
 * the chain takes the place of that in the text of addresses.csv. The order is random, so that desks spread over them,
 * and drawn by stake, so that an attacker gains nothing by splitting its stake among many relays. Their standbys come last.
 */
export function relayNodes(table: Table, addresses: string): string[] {
  const [listed, standbys] = [listedNodes(addresses), listedNodes(addresses, "standby")];
  const drawn = table.relays
    .map((relay) => ({ relay, place: -Math.log(1 - Math.random()) / Number(table.validators[relay].stake) }))
    .sort((a, b) => a.place - b.place);
  return [...drawn.flatMap(({ relay }) => nodeOf(table, listed, relay) ?? []), ...drawn.flatMap(({ relay }) => standbys.get(relay) ?? [])];
}

/** nodeOf gives one validator's URL, if it has any. */
export function nodeOf(table: Table, listed: Map<number, string>, validator: number): string | undefined {
  return asURL(table.validators[validator].api) ?? listed.get(validator);
}

function asURL(address: string | undefined): string | undefined {
  const url = `https://${address?.replace(/^https:\/\//, "")}`;
  return address && URL.canParse(url) ? new URL(url).origin : undefined;
}
