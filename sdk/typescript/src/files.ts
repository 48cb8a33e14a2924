// For Node.js only: the genesis file and the handovers beside it.

import { randomUUID } from "node:crypto";
import { existsSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { parseGenesis } from "./genesis.js";
import type { History } from "./history.js";
import { Verifier } from "./receipt.js";
import { textOf } from "./wire.js";

/**
 * loadVerifier reads a genesis file, and handovers.json beside it if there is one. Every handover that the
 * verifier learns of later is saved there, so that no later run believes the table that it retired. It also
 * confirms the restarts that `tidewater restart confirm` has listed beside that file.
 */
export function loadVerifier(genesisPath: string, handoversPath = join(dirname(genesisPath), "handovers.json")): Verifier {
  const verifier = new Verifier(parseGenesis(textOf(readFileSync(genesisPath), "the genesis file")));
  const confirmed = `${handoversPath.replace(/\.json$/, "")}.confirmed`;
  if (existsSync(confirmed)) verifier.history.confirm(...(readFileSync(confirmed, "utf8").match(/\S+/g) ?? []));
  load(verifier.history, handoversPath);
  verifier.history.onExtend = () => {
    try {
      save(verifier.history, handoversPath);
    } catch (error) {
      process.emitWarning(`a handover was not saved in ${handoversPath}: ${error}`);
    }
  };
  return verifier;
}

function load(history: History, path: string): void {
  if (existsSync(path)) history.read(readFileSync(path, "utf8"));
}

/** save first takes in what other programs have added, and so leaves alone a file that contradicts it. */
function save(history: History, path: string): void {
  load(history, path);
  const temporary = `${path}.${randomUUID()}`;
  try {
    writeFileSync(temporary, history.write(), { flush: true });
    renameSync(temporary, path);
  } finally {
    rmSync(temporary, { force: true });
  }
}
