# A review of the reviewers' fixes

A model-run review of the fixes of bugs 755, 756, 850 to 852, 880 to 883 and 895 to 897, by a model that wrote none of them.

**Found and mended:** bugs [965](bugs/bug-965-a-cosigners-ref-was-dropped.md) and [966](bugs/bug-966-an-old-note-spent-the-last-try.md).

## Across the upgrade

Release 0.2 founded a network with two operators, and made drafts. Four real validators then moved to version 4.

| Sent afterwards | Result |
|---|---|
| Two keys at once, through the commands, a file, Go's `Transfer` and TypeScript | Settled. |
| Trades that awaited a user's approval, and an amendment that two operators had signed | Settled. |
| A trade or a holiday that was cosigned in version 3 | `COSIGN_AGAIN` at once, with status 3. Settled once it was cosigned with `--ref`. |
| Go's `Sign` without `At` | `COSIGN_AGAIN` at once, with the remedy. Only this is changed by bug 895, and the changelog has its step. |
| A transfer by the commands of 0.2 | It waits for its timeout, and doesn't say why. The changelog says to upgrade desks first. |
| TypeScript's `under`, `cosigner` and `void` | Right, but for bug 965. |
| The bench, attached throughout, with 2,611 rows | No row was unknown, and no promise broke. |

In a stall, a repeat with T+N got its receipt. A new one, and `register`, had status 3.

## Wrong clocks

Two of seven validators were three minutes off, and then four were 1.5 s off, with restarts and cuts. Of 433 reads of `positions`, 424 had every earlier receipt. The others were of the node that was cut off, and failed as stale.
A TypeScript desk settled with its clock 5 s or three minutes slow, and with it 5 s or 15 s fast after that wait. From 15 s fast its reads were `Stale`, and at three minutes it was told `SIGNED_AHEAD`. With a clock that is over a day slow, instructions expire.

## A backlog

With blocks 8 s apart, 450,000 payments fell due, and the settlement clock lagged by up to 20 s. `positions` took at most 1.2 s, and had each payment that had just been confirmed. `trades` agreed with it, and `status` gave the lag. Transfers, T+N and `void` were answered by the next block. No backlog of minutes was tried.

`make demo` passed in a fresh clone with nothing beside it.

**Only read:** 755, 851, 852 and 881 to 883. The gateway signs for one member, so bug 895 can't touch it.
