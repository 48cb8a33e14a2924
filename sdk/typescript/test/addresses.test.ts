import assert from "node:assert/strict";
import { test } from "node:test";
import { listedNodes, relayNodes } from "../src/addresses.js";
import { drawBatchers } from "../src/committee.js";
import type { Table } from "../src/table.js";
import { Trust } from "../src/trust.js";

test("a list of addresses as a spreadsheet saves it reads like a clean one", () => {
  const clean = "validator,peer,api\n0,a:1,https://a:2\n1,b:1,\n2,c:1,https://c:2/\n";
  const forms = [
    clean, clean.replaceAll(",", ";"), clean.replaceAll(",", "\t"), `sep=;\r\n${clean.replaceAll(",", ";")}`, `\ufeff${clean.replace(/[^,\n]+/g, '"$&"')}`,
    clean.replaceAll("\n", "\r"), clean.replaceAll("\n", ",\r\n,,\r\n"), `\n${clean.replace("api", " API ")}`,
  ];
  for (const form of forms) assert.deepEqual([...listedNodes(form)], [[0, "https://a:2"], [2, "https://c:2"]], form);
  for (const form of ["", `${clean}3,"d`]) assert.throws(() => listedNodes(form), /^Invalid: the list of addresses/);
});

test("the batchers are those that the Go nodes draw", () => {
  const validators = Array.from({ length: 100 }, (_, i) => ({ stake: 10_000n / BigInt(i + 3) }));
  const table = { validators, totalStake: validators.reduce((sum, { stake }) => sum + stake, 0n), relays: [...Array(39).keys()] } as Table;
  const chainId = Buffer.from("e2da6627530fad92f4494cdbbce928d44fd6ed55ebc73ccc2b6c80da5c3b7abf", "hex");
  assert.equal(drawBatchers(chainId, table).join(" "), "6 4 24 0 14 1 9 11 8 31 23 13 30 37 26 38 7 5 12 15 16 27 17 10 34 25 3 19 2 18 32 21");
});

test("a relay's standby is called too, and speaks with that relay's stake once", () => {
  const addresses = "validator,peer,api,standby\n0,a:1,https://a:2,https://a:3\n1,b:1,https://b:2,\n2,c:1,https://c:2,https://c:3\n";
  const validators = [20n, 60n, 20n].map((stake, i) => ({ stake, networkKey: Uint8Array.of(i) }));
  const table = { validators, totalStake: 100n, relays: [1, 0, 2] } as Table;
  assert.deepEqual(relayNodes(table, addresses).slice(3).sort(), ["https://a:3", "https://c:3"]);
  const trust = new Trust([], () => table, (_, relay) => listedNodes(addresses).get(relay), listedNodes(addresses, "standby"));
  assert.ok(!trust.credible([{ node: "https://a:2" }, { node: "https://a:3" }]));
  assert.ok(trust.credible([{ node: "https://a:3" }, { node: "https://c:3" }]));
});
