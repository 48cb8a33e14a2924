# The agent's log

## The problem

The agent was built to remember nothing. Each step had a name that followed from the trade's terms, and the two systems were to refuse a repeat. Model-run tests then found ten ways to lose money in an hour, bugs 1420 to 1429. Most had one of two roots:

- A name is used up only in one set of books, and only on one chain. A restart, a new account or a new machine made it fresh.
- The agent took whatever it didn't understand for "not paid", and returned the bonds.

## Options

| Option | Verdict |
|---|---|
| Keep every earlier account in `books.json`, and look the ref up in each | It needs keys that have been revoked, and can't ask a payment system. It mends 1420 only. |
| Keep the record on the ledger | A restart is just what undoes it. |
| A synced log beside the secrets | Chosen. It replaces `books.json` and the list of codes for duplicates. |

[The specification](../docs/specification/locks.md#the-agents-log) has the rules. These took thought:

- **Two lines before a payment, and not one.** With a line only after `START_PAYMENT`, a started lock with no line could be a kill or an old log. With `prepared` before it, that is always an old log.
- **"No older lock" is not enough.** Desks send given-up trades again, so after a restart a new lock can be an old deal. A lost log therefore holds every lock, if a restart went back into the time that it lacks.
- **A copy is found by the file's identity,** as the gateway does. The folders have one too, since a restored outbox brings back staged messages that have been sent. That alone missed a backup that is copied over the files, so both now have [a tally](bugs/bug-1577-a-log-restored-in-place-paid-twice.md).
- **A rejection with no reason is unclear.** A second copy can be rejected so. It breaks links that give no reasons, which must say `--final-reasons none`.
- **The owner answers with a file,** and not a flag. A flag would stay in a unit's file, and "unsent" must count only once.
- **A refusal is never sent again,** even if the cash network gives it up, since the secret that returns may be known.
- **`/health` names payments by their ids,** and no trade. An id lets a buyer void its payment, which it could stop anyway.

## What it can't know

A snapshot of a whole volume keeps the file's identity. The ledger then still shows what has started, unless a restart has undone that too. The manual says to delete the tallies after such a restore. It is [bug 1711](bugs/bug-1711-a-snapshot-and-a-restart-pay-twice.md). Release 0.3 kept no record of ended payments, so the agent trusts it for the restarts that it had passed.

## Costs

Each lock has four lines, and workers share their syncs. The log is never trimmed, and the agent holds each payment in memory.

## The property

`TestEachDealIsPaidOnceAndItsBondsFollowTheMoney` plays the real agent and both connectors on a real disk, between two model networks and a model bank. `-agent.seeds` sets how many stories it plays.

With only its seams changed, the agent of 0.3 failed 71 of the first 100 stories: 54 by a wrong date, 21 by returning paid bonds, 9 by paying twice, 3 by delivering for nothing, 12 by a lock that stayed open, and 26 times by saying nothing of a payment that had parted from its delivery.

The model was wrong once. Its feed moved a cursor's height on, and the real one moves only the number. So the first version passed the property, and on real nodes still read all of its history after a restart. The model now does as the nodes do.

About 600 further stories found two faults of the new agent, both after a restart of the cash network. It delivered for a payment that it could no longer look up, and it took its owner's earlier "paid" as still true. Both now wait for the owner. Two other stories failed because the model's owner skipped a step that `/health` named.

Some stories never ended: an agent with no log and no account for the buyer wrote the same line again and again. It now writes only what has changed.

The stories first restored a backup only into new files, never went back to release 0.3, and had the owner wait for each of the bank's answers. So they missed bugs 1577 to 1579. With those events, and more odd answers, the agent of that time failed 37 of the first 100. It now passes 500.
