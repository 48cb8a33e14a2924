# Bug 1233: a gateway took new settings of aliases under its open trades

A gateway checked only the aliases' key. Its state has names, so after a change of `plain` or of a counterparty's entry, an open trade's receipts no longer had its terms. By the code, it would then have dropped the trade's message, or rejected one that it had sent just before it stopped, though that could still settle. We did not play that through.

It now keeps the settings, and refuses to start if new ones change an open instruction. Others are taken, such as a further counterparty. `TestNoNodeHoldsAClientsNameAndBothDesksSeeTheirs` checks both. The bug was in no release.
