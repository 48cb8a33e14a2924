# Bug 1215: a relay signed a barred build's verdict once its ledger node had gone

A validator withholds Check while its ledger node's build is barred, but it kept that node's verdict on each candidate. When the link ended, or another ledger node took over, it forgot the build's name, which counts as cleared, and signed.
So if relays with half of the relays' stake had skipped `build check`, and their ledger nodes then crashed or were rolled back while the validators ran, a candidate with that build's results got its Check certificate.

Verdicts now go with their ledger node, and the next one is asked afresh.

`TestABarredBuildsVerdictIsNotSignedOnceItsLedgerNodeHasGone` fails without that. [A model-run review](../review-of-early-closing.md) found it, before any release.
