// Signs Tidewater instructions, submits them, and verifies their receipts, in Node.js or a browser.

export { relayNodes } from "./addresses.js";
export { type Authorisation, verifyAuthorisation } from "./authorisation.js";
export type { Calendar } from "./calendar.js";
export type { Quorum } from "./certificate.js";
export { Client, type ClientOptions, type TransferOptions } from "./client.js";
export { withdrawalsOf } from "./cash.js";
export { pledgedTo } from "./collateral.js";
export { NotCarriedOut, type Reason, RefUsed, Rejected, Stale, Undecided } from "./errors.js";
export { type Cursor, type FeedOutcome, type FeedPage, openFeed } from "./feed.js";
export type { FinalBlock } from "./finality.js";
export { type Genesis, parseGenesis } from "./genesis.js";
export { History, MissingHandover } from "./history.js";
export {
  type Account, type Body, type Cash, type Draft, type Instruction, type Kind, type Securities, type Signature, type Signer, type Terms,
  decodeInstruction, encodeInstruction, sameTerms, sender, sign, under, validate,
} from "./instruction.js";
export { openKeyFile, signerFromFile, signerFromSeed } from "./keyfile.js";
export type { OpenTradePage, TradeFilter } from "./listing.js";
export { type Lock, askAgent } from "./locks.js";
export type { Archive } from "./nodes.js";
export type { Detail } from "./page.js";
export { type Ending, type Outcome, type Receipt, type Step, type StepName, Verifier, moved } from "./receipt.js";
export type { Asset, BondTerms, Member } from "./register.js";
export { GivenUp, type Restart, UnconfirmedRestart, Unproven } from "./restart.js";
export type { Change, Movement, Priority, Progress, Schedule, Sides } from "./schedule.js";
export type { FeedOptions } from "./sources.js";
export type { Operators, Parameters, Table, Validator } from "./table.js";
export { type Position, type Statement, verifyStatement } from "./statement.js";
export type { OpenTrade } from "./trades.js";
export type { Post, Stream } from "./transport.js";
export { type Policy, type Rights, userNumber } from "./users.js";
export { Invalid } from "./wire.js";
