import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { parseGenesis } from "../src/index.js";

/** inRepository works from dist/test, where the tests run. */
export const inRepository = (path: string): string => fileURLToPath(new URL(`../../../../${path}`, import.meta.url));

export const genesisText = readFileSync(inRepository("receipt/testdata/cases/genesis.json"), "utf8");
export const genesis = parseGenesis(genesisText);

/** The Go verifier runs the same cases. */
export const cases: { name: string; genuine: boolean; file?: string; compact?: string }[] =
  JSON.parse(readFileSync(inRepository("receipt/testdata/cases/receipts.json"), "utf8"));
