import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Invalid, Verifier, openFeed } from "../src/index.js";
import { details } from "../src/page.js";
import { messagesOf } from "../src/transport.js";
import { KeyTable } from "../src/used.js";
import { fromBase64, join, toHex, u32, u8 } from "../src/wire.js";
import { genesis, inRepository } from "./files.js";

/** The Go verifier runs the same cases. Those without a page are of a day's books. */
const cases: any[] = JSON.parse(readFileSync(inRepository("receipt/testdata/cases/feed.json"), "utf8")).filter((each: any) => each.page);
const verifier = new Verifier(genesis);

for (const { name, finality, page, detail, proves, from_number = 0, from_height = 0, from_time_ms = 0 } of cases) {
  test(`${proves ? "accepts" : "refuses"} ${name}`, () => {
    const from = { number: BigInt(from_number), height: BigInt(from_height), timeMs: BigInt(from_time_ms) };
    const open = () => openFeed(verifier, fromBase64(finality), fromBase64(page), from, details[detail - 1]);
    if (!proves) return assert.throws(open, Invalid);
    const { next, atHead, complete, keys, withheld, outcomes } = open();
    assert.deepEqual({
      next_number: Number(next.number), at_head: atHead,
      complete_height: Number(complete.height), complete_time_ms: Number(complete.timeMs), complete_clock_ms: Number(complete.clockMs),
      shows: [...keys.map((each) => toHex(each.keys)), ...withheld.map((number) => `${number} withheld`), ...outcomes.map(({ number, receipt }) => `${number} ${receipt.file.kind}`)],
    }, { ...proves, shows: proves.shows ?? [] });
    for (const { receipt: { file } } of outcomes) assert.deepEqual(verifier.verify(JSON.stringify(file)).file, file);
  });
}

test("a stream's messages are the same however it is cut into chunks", async (t) => {
  const frame = (flags: number, text: string) => join([u8(flags), u32(text.length), text]);
  const bytes = join([frame(0, '{"a":1}'), frame(0, "{}"), frame(2, '{"error":{"code":"not_found","message":"pruned"}}')]);
  for (let size = 1; size <= bytes.length; size++) {
    const read: object[] = [];
    const stream = async function* () {
      for (let at = 0; at < bytes.length; at += size) yield bytes.subarray(at, at + size);
    };
    await assert.rejects(async () => {
      for await (const message of messagesOf(stream, "", {}, t.signal, {})) read.push(message);
    }, { code: "not_found", message: "pruned" });
    assert.deepEqual(read, [{ a: 1 }, {}]);
  }
});

test("a table of keys has every use of each, and none of another", () => {
  const [table, keys] = [new KeyTable(), Array.from({ length: 3000 }, () => randomBytes(16))];
  for (let i = 0; i < keys.length; i += 100) table.add(join(keys.slice(i, i + 100)), BigInt(2 + i / 100));
  table.add(keys[0], 1n);
  keys.forEach((key, i) => {
    assert.deepEqual(table.find(key), i === 0 ? [1n, 2n] : [2n + BigInt(i) / 100n]);
    assert.deepEqual(table.find(key.map((byte, at) => (at === 15 ? ~byte : byte))), []);
  });
});
