# Bug 1850: a release that was on its way lifted a later hold

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Two releases waited in the inbox of a gateway that was down. The firm held one trade by command, and revoked the user that had signed the other. The gateway returned, and both trades settled. Release 0.3 does the same.

**Cause.** A `HOLD` and a revocation cancelled only the releases that already waited in the ledger. Only a failed link noted its time.

**Fix.** From version 5, each held side notes the time of its last hold, and a release that was signed earlier is `cancelled`. A `HOLD` counts by its own signature, so a hold and a release in one envelope keep their order. A gateway therefore signs its holds as of their arrival too. The client doesn't withhold those, unless their own trade is withheld.

To cancel every release from before a member's last revocation would have been simpler. But it would end the drafts of unrelated trades, and a backlog could change which.

**Cost.** A release from a machine whose clock is slow can be cancelled for that long after a hold, and needs a new ref. One with `--send-later` gives no time, so it goes by the height that its signer had seen, and must be drafted online. At first it counted as of its arrival, and an independent model-run test lifted later holds with it. A program that signs with no time at all still has that. The gateway rounds its times down to 10 ms. Down to 100 ms denied some sound releases with very short blocks, and up let one lift a hold that came 30 ms later, as two independent model-run tests found. **Versions up to 4 keep the bug.**

**Test.** `TestScripts` with the script `releases`, `TestAReleaseInTheInboxLiftsTheHoldBeforeItButNoLaterOne` and `TestAnOldHoldIsWithheldOnlyBehindItsOwnTrade`. The random days now date most holds and releases. The case passes.
