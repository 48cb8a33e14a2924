# Checking votes' signatures: the same checks, with less repeated work

**The problem.** In profiles of 2,000 validators draining a backlog, BLS was 12 to 16% of a relay's CPU, and more on the largest relays, which have some 400
leaves each. Most of it was `VerifyEach`, which checks leaves' votes in lots with one pairing check. Dividing the time in subgroup checks by the time in pairings
showed that a lot has only about five votes, so what a check costs to begin matters more than what each vote adds.

All figures are µs of CPU, the mean of 100 calls, taken in turns on two cores of a busy machine. One check is made of:

| Hash to the curve | A signature's subgroup | A key's subgroup | One Miller loop | Final exponentiation |
|---|---|---|---|---|
| 102 | 71 | 87 | 414 | 527 |

**What we changed.**

- blst is told to use one processor. With more, it multiplies each of up to 31 points separately on goroutines, and loses the doublings that they could share.
- Both pairings go through one Miller loop. blst's own check runs a loop for each.
- A signature's subgroup is checked once. It was checked by us and again by blst, and so was a weighted sum of signatures that had each passed already.

| | One vote | Lot of 4 | Lot of 16 | Lot of 128 | Certificate, 1,400 of 2,000 |
|---|---|---|---|---|---|
| Before | 1,470 | 2,847 | 5,347 | 14,886 | 2,197 |
| After | 1,344 | 2,036 | 3,556 | 14,483 | 2,055 |

`BenchmarkVerifyEach` and `BenchmarkVerifySum` in `internal/protocol/bls` measure the second row.

**What we left.**

| Option | It would save | Why not |
|---|---|---|
| A secret weight for each signer, drawn once, so that weighted keys are only added up | 271 of a lot of 4, 760 of 16, 2,661 of 128 | Pass or fail tells an attacker little: one guess at a ratio of weights, for the price of a ban. But the library's multiplication takes a time that depends on the weights, and a leaf could have it run on the same ones without end. Two leaves that learnt theirs could get their relay blamed at will. Fresh weights leave nothing to learn. |
| Hashing each statement once | 102 a check, about 5% | That is under 1% of a relay's CPU, for a cache that threads share and peers can fill. |
| Not checking the subgroup of a sum of keys | 87 a check | Proofs of possession cover it, but then this package would rely on every caller having checked them. |
| Checking only the weighted sum's subgroup | 71 a vote | Unsound: one weight in three removes a stray point of order 3 (`TestSignaturesOutsideTheSubgroup`). |
| Miller lines computed once for the generator | not measured | blst's Go bindings don't offer them, so we would need C of our own. |

What is left is mostly the pairing itself. The next gain is in fewer, larger lots, which is paid for in votes' waiting time.
