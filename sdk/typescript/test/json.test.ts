import assert from "node:assert/strict";
import { test } from "node:test";
import { parseObject } from "../src/json.js";
import { Invalid } from "../src/wire.js";

test("a deeply nested file is invalid, and overflows no stack", () => {
  assert.throws(() => parseObject(`{"a":${"[".repeat(20_000)}${"]".repeat(20_000)}}`, "the file"), Invalid);
  assert.deepEqual(parseObject(`{"a":[{"a":"[["}],"b":[]}`, "the file"), { a: [{ a: "[[" }], b: [] });
});
