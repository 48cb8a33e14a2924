# Bug 1444: networks of old protocol versions kept wrong endings, and nothing warned of that

**Found by** an independent model-run reading of the journal.

**How it showed.** Versions 2 and 3 keep bugs 112, 655, 665, 713, 717 and 718, since their results may not change. The known issues listed none of that. Only a line of `tidewater status` advised the upgrade, and nobody reads that while all is well.

**Cause.** A bug was called mended once the newest version had the fix.

**Fix.** The alert `OldProtocol` fires while a node's network is on an older version than its build supports. [The known issues](../../docs/known-issues.md#older-protocol-versions) list what each version keeps. The endings themselves can change only with the upgrade, since every node must be able to replay the chain.

**Tests.** `TestPrometheusRaisesTheAlertsThatAreDue`. `TestTheRecordedNetworkOfVersion4UpgradesUnderLoadAndGoesOn` checks the status.
