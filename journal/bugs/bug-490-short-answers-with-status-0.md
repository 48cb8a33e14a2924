# Bug 490: answers were short or empty, with status 0

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** A limited user's export lacked the cash that reached its account by `share-cash`, and its list of pledges was empty. `positions --account 12/1` listed nothing.

**Cause.** The feed's filter went by the accounts that an instruction names. Listings left out what a key may not read. `--account` was compared with the bare identifier.

**Fix.** The feed shows any outcome that moves cash in the user's account. Nodes refuse a limited user its member's pledges, and another account. `--account` takes both spellings, and refuses what the key may not read.

**Cost.** Whoever reads a shared cash account reads the terms of the trades that settle in it.

**Test.** `TestALimitedUsersAnswersAreWholeOrRefused`.
