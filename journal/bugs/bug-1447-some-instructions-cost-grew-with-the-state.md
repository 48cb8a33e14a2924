# Bug 1447: many assignments or freezes stopped the chain

**Found by** an independent model-run test at the limits.

**How it showed.** 20,000 `ASSIGN`s among a million bonds stopped all transfers for up to two minutes, and validators replaced their ledger nodes as hung.

**Cause.** A block's load counts only its instructions' kinds, but some copied or searched a whole list each. By allocation the property failed for ten kinds: `ASSIGN`, `APPOINT`, `DISMISS`, `REINSTATE`, `SET_CUTOFFS`, `MOVE_ACCOUNTS`, and the four of freezing and thawing.
Others searched: `ADMIT` all members, `TAKE_OVER` all mandates, revocations all payouts, and whatever an issuer, cash agent or supervisor sends all holders of that role.

**Fix.** Roles, supervisors, freezes, notices of assignments, mandates and BICs are in trees that copy on write, and payouts have indexes by issuer and signer. Owners, terms, holidays and cut-offs are copied once in a block.
Trees that checkpoints list in the order of arrival remember that, so no result and no stored byte changes: 300 random days of versions 3 and 4 had the same leaves and checkpoints before and after.

**What is left.** A block that changes the members, the assets or the payouts still copies that table, once. A member's own keys and users are searched, but it has at most 1,024 and 4,096.

**Tests.** `TestNoInstructionCostsMoreOnALargerState` counts bytes for every kind, and fails for a kind without a case. A search allocates nothing, and tests may not measure time. So `TestNoInstructionScansTheState` builds the package with coverage, and compares how often each piece of code runs. It can't see into the standard library's `slices.Contains`.
