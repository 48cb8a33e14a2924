import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseGenesis } from "../src/index.js";

/** inRepository works from dist/test, where the tests run. */
export const inRepository = (path: string): string => fileURLToPath(new URL(`../../../../${path}`, import.meta.url));

/** temporaryDirectory lasts as long as the process. */
export function temporaryDirectory(): string {
  const directory = mkdtempSync(join(tmpdir(), "tidewater-"));
  process.on("exit", () => rmSync(directory, { recursive: true }));
  return directory;
}

/** unpackRecording gives a stopped network of format 1, and its proofs. */
export function unpackRecording(name = "recording"): string {
  const directory = temporaryDirectory();
  execFileSync("tar", ["-xzf", inRepository(`internal/format1/recording/${name}.tar.gz`), "-C", directory]);
  return directory;
}

export const genesisText = readFileSync(inRepository("receipt/testdata/cases/genesis.json"), "utf8");
export const genesis = parseGenesis(genesisText);

/** The Go verifier runs the same cases. */
export const cases: { name: string; genuine: boolean; file?: string; compact?: string }[] =
  JSON.parse(readFileSync(inRepository("receipt/testdata/cases/receipts.json"), "utf8"));
