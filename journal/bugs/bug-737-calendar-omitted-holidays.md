# Bug 737: with no node in reach, `calendar` omitted holidays

**Found by** a model-run review of the commands' defaults.

**How it showed.** It printed a warning and the genesis file's calendar, with status 0. A script that read T+2 from it got a date that the operators had closed.

**Cause.** The command took "no answer" for "no holidays".

**Fix.** It is [a read like any other](../fresh-reads.md), and fails. With `--stale` and no node, it gives the genesis file's calendar, and says so.

**Cost.** A machine that is offline needs `--stale`.

**Test.** `TestTheCalendarNeedsANode`
