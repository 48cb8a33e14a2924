# What a change of keys costs every validator

**The problem.** In a rolling upgrade of 2,000 validators, the leaves' processor time went from 22 to 41 cores, on machines that had none to spare. We took that for their starts and their catching up.

**It was the keys.** At full size a leaf takes 8 ms a second at rest. A start adds about 115 ms, once, and it has nothing to catch up on. But 273 validators replaced their keys that day, 16 in each change, with a change every 6 to 8 s. Each cost every leaf about 100 ms, and all 16 validators of a machine paid at the same moment, at the highest priority.

A stand-in on one machine ran 5 relays and 48 leaves of a table of 2,000, on four shared Zen cores without AVX-512. The leaves replaced their keys, in three changes.

| A leaf's milliseconds for one change | Before | After |
|---|---|---|
| Checking 16 proofs of possession and 16 consents: `BenchmarkRotations/leaf` | 41, 41, 36 | 17, 17, 18 |
| Making the transport's directory three times, in the profile | 10 | 3 |
| Collecting garbage, in the profile | 11 | 9 |
| **All, beyond its rest, in runs in turn** | **93, 88, 86** | **62, 58** |

## What we did

**The 32 pairing checks share one final exponentiation,** with random weights, as certificates that come together do. `Scheme.Foresee` makes that check, and on success notes each part as passed. The checks proper then run as ever, and find their answers. So no rule has a second copy, and a change with one false signature gets the same error as before, for under half as much work again. A handover's proofs are checked together too. A change of over 32 keys, which no ledger makes, is checked key by key, so that a stranger's handover is still refused at its first fault.

**A directory makes almost no garbage.** It made about a dozen small lists for each of 2,000 validators.

## What we did not do

- **Take the ledger nodes' word for the consents,** which would halve what is left. A validator doesn't take their word for who may join.
- **One pairing for each key.** The proof is by the new key and the consent by the sum of both, over different messages, so two is the least.
- **Check a block's petitions together.** Every ledger node spent 0.8 s on those 273, while receipts waited, and this would save over half. But the ledger rations those checks one by one, and a joint check would have to foresee the ration.
- **Make a start cheaper.** Its profile is still flat: of 105 ms in a busy run, 19 were the runtime's and the command line's, 12 the genesis, 6 the addresses, 13 the engine and 11 the collector. Fourteen starts take 0.8 s of a two-core machine, where its ledger nodes take 5 to 10 s to load.
