// Signs Tidewater instructions, submits them, and verifies their receipts, in Node.js or a browser.

export { relayNodes } from "./addresses.js";
export { type Authorisation, verifyAuthorisation } from "./authorisation.js";
export type { Quorum } from "./certificate.js";
export { type Archive, Client, type ClientOptions, type Post, Rejected, TooOld, Undecided } from "./client.js";
export type { FinalBlock } from "./finality.js";
export { type Genesis, parseGenesis } from "./genesis.js";
export { History, MissingHandover } from "./history.js";
export {
  type Account, type Body, type Cash, type Draft, type Instruction, type Kind, type Securities, type Signature, type Signer, type Terms,
  decodeInstruction, encodeInstruction, sameTerms, sender, sign, signerFromFile, signerFromSeed, validate,
} from "./instruction.js";
export { type Ending, type Outcome, type Receipt, type Step, type StepName, Verifier, moved } from "./receipt.js";
export type { Calendar, Movement, Priority, Progress, Schedule, Sides } from "./schedule.js";
export type { Parameters, Table, Validator } from "./table.js";
export { type Position, type Statement, verifyStatement } from "./statement.js";
export type { OpenTrade } from "./trades.js";
export { Invalid } from "./wire.js";
