# Checking desks' signatures

A transfer has 1.5 signatures on average and relays check them all, so on a relay this costs several times what execution does: in
a ten-validator run it was 44% of a relay's CPU. At 50,000 transfers a second it is most of a core.

The library's batch check gives each signature two terms, and the one for its key has a scalar twice as long. With 180 members the
same keys recur, so their terms can be added up first. µs a signature, the range of three alternating runs of
`go test ./instruction -run - -bench VerifyAll -cpu 1`, with the members taking turns:

| Signatures in the batch | The library's batch (`8abc8ad`) | One term for each key (`d39ffb3`) |
|---|---|---|
| 2 | 34.7–43.6 | 34.3–37.3 |
| 16 | 18.3–22.9 | 18.1–20.2 |
| 128 | 15.3–17.0 | 14.4–14.5 |
| 1,200, about a full batch | 11.7–12.3 | 8.7 |

The guess was a half; it is a quarter, and only on full batches, which is when it matters. The cost is 80 lines of our own over the
library's group operations. A disagreement between single and batch checks could split validators, so a test gives both the
awkward cases: keys and nonces of mixed and small order, non-canonical points, and scalars beyond the order.

Small batches cost twice as much for each signature as full ones. The next gain is in checking more at once, not in the arithmetic.
