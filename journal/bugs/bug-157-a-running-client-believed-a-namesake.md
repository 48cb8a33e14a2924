# Bug 157: a client that learned of a shared name while it ran still believed a validator of that name as its own

**Found by.** A review of the fix for bug 135, on real processes.

**How it showed.** Two validators with stake had one name. A desk with only the genesis file named the newer as its own, and believed its word alone. A client that was running when the newer joined went on believing the older.

**Cause.** The Go client decided whether a node was its own by the table that it had before it connected, and never took that back.

**Fix.** Whenever it weighs a node's word, the client asks whether the latest table still gives that name to that validator alone. It brings its table up to date as soon as it has reached its own node.

**Cost.** None beyond that of bug 135.

**Rerun.** The desk with only the genesis file is told `unconfirmed`.

**Test.** `TestARunningClientStopsBelievingItsOwnNodeOnceANamesakeHasStake`
