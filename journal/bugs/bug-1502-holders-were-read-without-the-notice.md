# Bug 1502: after an assignment in version 3, holders were read without the notice

**Found by** an independent model-run test of rights and privacy.

**How it showed.** In protocol version 3 the operators assigned a bond to one of themselves, who at once listed its holders, and still could after the upgrade.

**Cause.** An assignment starts a notice only from version 4, but the API gave holders in any version.

**Fix.** The API gives none before version 4, nor until the notice has run since that version began. The ledger can't tell which bonds were assigned lately, and the handovers give the time of the upgrade, so no rule changes.

**Cost.** After an upgrade from version 2 or 3, every issuer waits out the notice once.

**Test.** `TestAnIssuerListsHoldersOnlyOnceTheNoticeHasRunInVersion4`.
