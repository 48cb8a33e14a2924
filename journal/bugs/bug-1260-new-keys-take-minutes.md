# Bug 1260: hundreds of new keys take minutes to come into force

**Open.** Until its turn comes, a breached validator's old key still counts. No answer is wrong while the breached hold under a third of stake. At full size 433 keys took 328 s. A new version waited behind two changes of them, and was in force 61 s after the request, when the rows had ended.

**Cause.** Three bounds, of which each alone misses 30 s for 443 keys with 2 s blocks.

| Bound | Its reason | 443 keys take |
|---|---|---|
| A change holds 16, and takes three pairs of blocks | Every leaf checks a change at the same moment, at 2.7 ms a key. With 128 in one, [rows waited 17 s](../governance.md#five-hundred-new-keys-at-once). A desk's receipts wait 2 ms a key, and the TypeScript client refuses over 32 | 168 s |
| A block checks 16 petitions | Its receipts wait for them | 56 s |
| A change waits 13 longest gaps while under 90% of stake is ready, as when the breached are stopped | Faulty stake could start it and fall silent | 26 s before the first change, and each later one while they stay stopped |

The first two keep the waits short, and the third keeps the chain from stalling. None guards finality. So a larger number would only bring back the late rows, and we changed nothing.

**Meanwhile** the operators can take all the breached out with one `set-stake` to 0, and give the stakes back once the keys are in force. That change waits only for its new relays to fetch the ledger, which was tiny here. On 40 real validators, the 30 that were breached were out 8 s after the request. They replaced their keys while stopped and without stake, came back from old disks, and had their stakes again 17 s after that was asked for. Another 30% then dropped, and the worst wait of the run was 4.4 s. The manual now gives those steps.

| The simulator's `breach`, one run each, at 0.5% of its rates | Handed over, after the request | Worst wait |
|---|---|---|
| 300 validators, 135 new keys | The first of 9 changes after 27 s, and the last after 79 s | 3.8 s |
| The same 135 set to 0 | 7 s | 3.8 s |
| 800 validators, 216 new keys, with the version requested and 30% dropped before the last | The first of 15 changes, which include the version's, after 29 s. The 13th after 101 s, and the last after 131 s | 3.8 s |

**A design,** of which only the first step is built, as the rule `LargestStakesGetKeysFirst`. It changes no signing rule.

1. **The largest stakes go first.** It is a rule of the ledger alone, and the cheapest step. In one draw of 464 from 2,000 validators, old keys would hold 9.8% of stake after one change, and 3.9% after four, if all were accepted already. It also ends [the wait behind 600 small faulty validators](../known-attacks.md). But the smallest could then be kept waiting while larger ones have tries left. Once a change has had its turn in vain, keys go in order of arrival again, or a large one that is never ready would block the rest.
2. **A change holds 512, and a validator checks it in slices,** one after each seal. No block waits for Ready, so the burst stays as it is. Slices of 16 would take 56 s. For 30 s a slice needs about 40 keys, and so a batched check of the pairings, which we guess would halve the work. A turn, and the wait for stragglers, must grow with the change. Size must end a draft too: today `ErrFull` would drop the amendment. A relay with a ledger from a checkpoint checks in slices like a leaf.
3. **Desks check the proofs of possession while the change is only proposed,** or 443 would hold their receipts up for a second. They can't skip them, since a key without a proof could forge the handover's seal. Both clients need that: at 40 ms a key, a TypeScript desk would get no receipt for 17 s. This is why a larger change was not built in a hurry. A cheaper way may be to check only the keys that have signed that seal, since a sound seal vouches for the rest.
4. **A block takes more petitions,** with their signatures checked before it is executed. An operator's are not rationed even now.
5. **The breached run again before they ask,** or the wait for stragglers uses up the 30 s by itself.

**Test.** `TestTheLargestStakesGetNewKeysFirst`. `TestABreachedFifthHasNewKeysWithinThirtySeconds` is expected to fail: 64 of 443 are in force by then. It plays the ledger alone, and so shows the first two bounds.
