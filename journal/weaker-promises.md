# Promises that release 0.4 words more weakly

The aim was that no promise be weaker than in release 0.3. **That does not hold.** A model-run review compared the manuals by reading, and ran nothing. Most are the price of a fix for something worse.

| Release 0.3 promised, and kept | Now | The price of mending |
|---|---|---|
| A dated trade is tried by its last time, and a sweep runs at each cut-off | After a restart on the operators' word alone, nothing that was open settles for 30 minutes. A trade can lapse meanwhile | 1496 |
| Whole files, sent again after a restart, settle what was lost | Only once what funded them has settled again. This is open as bug 1930 | 1496 |
| A backlog only delays | Rationed transfers count as of their arrival, and can miss a cut-off. This is open as bug 1596 | 1441 |
| The public learns nothing of a member's affairs | A status names the member with the most instructions before a late clock | Chosen, so that operators can suspend it |
| Only the taker's suspension stops the enforcing of a pledge | So does a freeze of the owner's account | 1451 |
| Rising refs need no archive | On a network that began before version 5, `void` needs one, or `--own-refs`. This is listed as bug 1588 | 1460 |
| A repeat gets its answer in a stall | A repeated `void`, or the repeat of an open trade, waits for a block | 1824, and fresh reads |
| A connection that a proxy has lost is replaced in about 4 s | With over 64 relays it can take longer. This is open as bug 1797 | 1529, in part |
| A few relays spread a restart to the others | Not to one that would lose final blocks and has not halted | 1485 |
| Waiting amendments outlast a restart | Not one that sets a stake which the restart sets | 1595 |
| Every receipt below the common height stands | After an untraced restart, those below its list are unproven until they are fetched again | 1491 |
| A client stops at any restart | It only warns of one that credible nodes lack | False restarts |
| An admitted build lets a relay vouch | Only while its draft counts | Voided approvals |
| `serve` stores nothing, and the agent may be killed at any moment | Both keep notes, and the agent asks its owner if it has lost them | Paying twice |

In five more places the words are weaker, and release 0.3 did not keep the stronger ones either. Each is an open bug: 1377, 1437, 1467, 1511, and 1594 with 1711. The specification also gives longer waits under attack with 440 relays, for which 0.3 gave no bound.

The security page's "about 12 GB" was not measured again, though version 5 has four times the room to wait.
