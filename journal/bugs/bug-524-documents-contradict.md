# Bug 524: the documents contradict each other

**Found by** an independent model-run review of the tests and documents.

**How it shows.** The documents contradicted each other in 16 places, and promise less than the requirements in 9.

**Cause.** A promise stood in one page, and its exception in another.

**Fix, in part.** In 15 places the promise now names its exception, or links to it. No behaviour changed for that, so none of those promises got stronger.

| The promise | Its exception |
|---|---|
| An observer gives no false result | What came before the bucket's checkpoint that it started from |
| Forging takes 37% | The lowest parameters give about 35% |
| An amendment can be retracted | A conviction, and a change that has started |
| A change needs 70% | An upgrade needs nearly all stake |
| Nothing counts from before its sending | The clocks' tolerance |
| Only a member's signature moves its assets | Repayments and market claims |
| No member learns another's positions | An issuer can measure holdings of its bond |
| A relay rejects only what is malformed or unauthorised | A large envelope with no dispatch |
| A repeat gets the first answer | It may need an archive, and `--refs-since` gives refs up |
| An immediate transfer doesn't wait for a backlog | It would spend a due trade's cover |
| A funded trade settles in the first block | A block has room for 16,384 |
| Statements come within a minute | They wait for the settlement clock and a checkpoint |
| A stall ends by itself | Lost disks |
| A returning relay votes at once | It first makes sure that it can't sign twice |
| A node keeps the old time for five minutes | A third of stake shows the new one |

**Open.** The nine weaker promises stand for open bugs and limits that [the known issues](../../docs/known-issues.md) list, and go when those do. No test shows this bug, since it is in prose.
