# A review of the desks' side of a restart

A model-run review of [how desks take a restart](confirming-a-restart.md), and of bugs 442 and 740. The reviewer wrote none of that.

## What was tried

Four validators ran under load: files of 200 transfers with random refs, a TypeScript client, `export --follow` and a gateway. They were killed, put back from backups, and restarted with a declared loss, twice in a row. That was done once on version 3, founded by release 0.2 and with a desk of that release. It was done once on version 4, where the second backup was older than the first restart.

| Check | Result |
|---|---|
| Running programs stop, and name the restart | All four, within 2 s of its installation, each time |
| `verify` | It called each undone receipt given up, and passed each kept one. |
| `restart lost`, by receipts, against the difference of two histories | The same refs: 3,000 and 2,800, then 3,000 and 7,000, and TypeScript's 130 to 250 |
| Every file is sent again, twice | Each position was exact, but for the transfer of bug 911. |
| A gateway with its old state | It refuses. |

## What was found

Bugs 910 to 915. The first was a forgery, and was found by reading. The second and most of the fourth showed on real processes. With the fixes, the run on version 3 was exact in every position, and in what it listed from exports.

## Changed tests

- The checker of promises, the bench, the migration and TypeScript's test of a key's rotation take status 4. Each took the same proofs before, with status 0, and the last two now require the warning. `make test-promises` passes.
- `TestEveryCallOfAClientThatHasNotConfirmedARestartSaysSo` had lost its running chain. It now has both cases.
- `askOwnNodeForHandovers` has a test now.

## What is left

A fork that release 0.2 resolved has no signed record of its chain, so its undone receipts still verify. A cursor of Go's `Feed` or of the bare API is not checked, though a page's `Before` lets a program do that. `restart lost` holds what may be lost in memory. A row that two restarts have undone is listed twice.

## A test that hung

The TypeScript test of a running client hung in one of three whole runs of the tests. It passed 120 times with ports of its own, and hung in 12 of 14 copies that shared their ports. A resumed devnet takes the lowest free ports, so the client kept calling addresses at which its network no longer was. Its feed had no signal, so the process then never ended. The test now sends that client's calls to each node's present address, and gives the feed the test's signal. No assertion or limit changed.
