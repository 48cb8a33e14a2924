# Bug 1217: a restart ousted canaries without a word

A change of stakes waits for a canary that it would oust, but a restart has no Ready votes. With three of seven left, of which two were trying a build, the draft barred two-thirds of the new table, and said nothing.

The draft, and every command that shows it, now names them. They still have to roll back before the chain can move.

`TestARestartNamesTheCanariesThatItOusts` fails without that. [A model-run review](../review-of-early-closing.md) found it, before any release.
