# Bug 1484: lesser faults of the console

**Found by** an independent model-run test of the console.

| How it showed | Cause and fix |
|---|---|
| A new or retired validator had missed every roll call | Every recent block was counted. A block now remembers its table |
| An observer showed roll calls as missed | It took a certificate's signers for a roll call. It now shows none, like a leaf |
| A validator that returned to a stall "may not vote" | Each says so once as it starts. It is now named only if it still does 5 s later |
| A change with enough stake didn't say what it waited for | The notice now names the new table's relays, though not which: the API doesn't say |
| The Desk page never mentioned a freeze | It has a card of what is frozen |
| Receipts left out a user's rights and an appointment's role, and a freeze was "done" | They are shown. For an amendment's words the page points to `tidewater verify` |
| The absent were named only in the last card | They follow the reason, unless the verdict is "Healthy" |
| "validator 1", or part of a name, asked for a token | The first is found, and the second offers the names |
| The keyboard passed 80 links before "Choose a file" | It skips the rows of blocks, which the search finds too |
| Words and layout | The page invites a statement "of positions", counts instructions that have "ended", calls a validator "retired, or without stake", and wraps a restart's id. A retired node says so, and the search stops |

**As meant.** Only a relay knows who is absent, so a leaf says "Healthy" with a quarter of stake away. For a moment of a recovery the last roll call is older than the first new block, and the page gives both. A node that has restarted has no counts for older blocks.

**Cost.** A validator that has lost its record is named at least 5 s later.

**Tests.** `TestANewcomerHasMissedNoRollCallFromBeforeItJoined`, `TestAnObserverShowsNoRollCalls` and `TestAValidatorIsSaidNotToVoteOnlyIfItKeepsSayingSo`. In Chromium, `console-desk.browser.ts` has the rights, the search and the keyboard, and with answers that it puts in, the freeze and the change. The rows on the absent and on words have no test.
