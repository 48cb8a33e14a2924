import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { GivenUp, Invalid, MissingHandover, UnconfirmedRestart, Verifier, parseGenesis, verifyAuthorisation, verifyStatement } from "../src/index.js";
import { loadVerifier } from "../src/pinned.js";
import { inRepository, temporaryDirectory } from "./files.js";

interface Step { name: string; verdict: string; afresh?: boolean; confirm?: string[]; handovers?: string[]; compact?: string; authorisation?: string; statement?: string }

/** The Go verifier takes the same steps. */
const steps: Step[] = JSON.parse(readFileSync(inRepository("receipt/testdata/cases/restarts.json"), "utf8"));
const genesisPath = inRepository("receipt/testdata/cases/restarts-genesis.json");
const genesis = parseGenesis(readFileSync(genesisPath, "utf8"));
const bytesOf = (text: string) => Buffer.from(text, "base64");
const named = (name: string): Step => steps.find((step) => step.name === name)!;
let verifier: Verifier;

function take({ afresh, confirm = [], handovers, compact, authorisation, statement }: Step): unknown {
  if (afresh) return (verifier = new Verifier(genesis)).history.confirm(...confirm);
  if (handovers) return verifier.history.extend(handovers.map(bytesOf));
  if (authorisation) return verifyAuthorisation(verifier, bytesOf(authorisation));
  return statement ? verifyStatement(verifier, statement) : verifier.verify(bytesOf(compact!));
}

function judge(step: Step): string {
  try {
    take(step);
    return "accepted";
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
    if (error instanceof GivenUp) return "given up";
    if (error instanceof UnconfirmedRestart) return "unconfirmed";
    return error instanceof MissingHandover ? "too short" : "refused";
  }
}

for (const step of steps) test(`${step.verdict}: ${step.name}`, () => assert.equal(judge(step), step.verdict));

test("a history that has followed the lost chain finds the restart behind a node's rival handovers", async () => {
  take(named("a desk that has followed the lost chain's changes"));
  take(named("the lost chain's handovers"));
  const listed = named("the kept chain's handovers").handovers!.map((proof) => ({ proof, epoch: bytesOf(proof).readUInt32BE() }));
  const oneAtATime = async (request: string) => {
    const later = listed.filter(({ epoch }) => epoch > JSON.parse(request).afterEpoch);
    return JSON.stringify({ handovers: later.slice(0, 1), more: later.length > 1 });
  };
  await verifier.history.fetch("node", oneAtATime, AbortSignal.timeout(60_000));
  assert.equal(verifier.history.latest.epoch, listed.at(-1)!.epoch);
  assert.equal(judge(named("a receipt of a table that only the lost chain had")), "given up");
});

test("a restart is saved at once, and only the owner's own file confirms it", () => {
  const path = join(temporaryDirectory(), "genesis.json");
  copyFileSync(genesisPath, path);
  verifier = loadVerifier(path);
  take(named("the restart"));
  verifier = loadVerifier(path);
  assert.equal(judge(named("a receipt above the base")), "given up");
  assert.equal(judge(named("a receipt of the new table")), "unconfirmed");
  writeFileSync(join(path, "../handovers.confirmed"), `${verifier.history.restarts[0].id}\r\n`);
  verifier = loadVerifier(path);
  assert.equal(judge(named("a receipt of the new table")), "accepted");
});
