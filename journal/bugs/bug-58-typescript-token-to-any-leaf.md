# Bug 58: the TypeScript client gave a member's token and instructions to any leaf

**Found by.** The review of the clients and the API.

**How it showed.** A leaf that answered at a relay's address was sent signed instructions, and a token with which it read the member's positions at that relay.

**Cause.** `pinnedPost` accepted the key of any validator in the table, whatever it was about to send.

**Fix.** Before it sends anything, `pinnedPost` compares the key that answers with the node that the token names, and for `Submit` with the relays and the desk's observers. It first asks such a node for handovers, in case its key or role is new.

**Test.** sdk/typescript/test/hostile.test.ts
