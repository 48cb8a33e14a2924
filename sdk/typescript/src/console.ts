// What the console's page needs. `npm run bundle` builds its verifier.js from this.

export { verifyAuthorisation } from "./authorisation.js";
export { calendarOf, parseGenesis } from "./genesis.js";
export { Verifier, moved } from "./receipt.js";
export { verifyStatement } from "./statement.js";
export { textOf, toHex } from "./wire.js";
export { epochOf } from "./history.js";
