# A history that a member can prove

**The problem.** A receipt proved one outcome, but nothing proved that a member had seen them all. Clients believed nodes with a third of stake for that. A past day's statement read every later block, at 3.5 to 5 ms each (bug 268), and listed today's open trades (256). And [using each ref once](refs-once.md) needs a desk to prove to itself that a ref is unused.

**The choice.** Each block's state covers a mountain range of every member's outcomes: [the specification](../docs/specification/histories.md). One feed then serves refs, statements, exports and the gateway.

| Question | Options | Chosen |
|---|---|---|
| What is a leaf of the range? | An outcome, or up to 1,024 of one block | The second. A member then costs a few hashes a block, and not a few for each outcome |
| A chain of hashes, or a range? | A chain is cheaper, but proves an old stretch only with all that came after it | A range |
| Where does a statement start? | The design had every checkpoint commit to open trades, and archives keep each day's last checkpoint with its proof | Books once a day, under a root in every later state. The newest table then vouches for the oldest day, so a retired table's keys can't forge one |
| Does a block wait for the histories' files? | | No. They can all be made again from the blocks, so a restart, a skip and damage have one cure |

**Cost** (`BenchmarkHistories`, two cores of a busy machine, µs a transfer):

| Members | Blocks of 6,000 | Blocks of 60,000 |
|---|---|---|
| 180 | 0.39 | 0.41 |
| 2,000 | 1.2 | 0.63 |
| 10,000 | 3.3 | 1.2 |
| 65,536 | 11.5 | 4.0 |

It grows with the members because every head gets a new salt in each block, which hides who has been busy. Taking each ref's key from the ledger, and salting with one block of AES in place of a hash, brought it down. We didn't keep the figures for each. An archive stores 19 to 25 bytes a transfer more.

A day's statement has since been [timed](bucket.md#timed-through-the-client). From a disk it reads every block in which the member has an outcome, so it grows with the market's day and not with its age.
