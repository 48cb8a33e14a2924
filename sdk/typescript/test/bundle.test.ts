import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { inRepository } from "./files.js";

// The bundle is committed so that building a node needs no Node.js.
test("the console's verifier is built from this source", () => {
  const fresh = execFileSync("npm", ["run", "--silent", "print-bundle"], { cwd: inRepository("sdk/typescript") });
  const committed = readFileSync(inRepository("internal/node/console/page/verifier.js"));
  assert.ok(fresh.equals(committed), "it is out of date: run `npm run bundle` in sdk/typescript");
});
