# Checking desks' signatures: the library's batch, not our own

A transfer has 1.5 signatures on average and relays check them all, so on a relay this costs several times what execution does: in
a ten-validator run it was 44% of a relay's CPU.

**What we tried.** curve25519-voi's batch check gives each signature two terms, and the one for its key has a scalar twice as long. With 180 members the
same keys recur, so their terms can be added up first. We wrote that equation ourselves (`d39ffb3`), in 88 lines over the library's group operations.
We had guessed that it would save a half. µs a signature, as the range of three runs of each, side by side on a shared machine, of
`go test ./instruction -run - -bench VerifyAll -cpu 1`:

| Signatures in the batch | Our equation | The library's |
|---|---|---|
| 2 | 42–49 | 36–41 |
| 16 | 20–24 | 19–22 |
| 32 | 19–23 | 18–23 |
| 128 | 14.6–15.7 | 15.3–17.0 |
| 512 | 10.1–10.6 | 12.9–13.4 |
| 1,200, about a full batch | 8.8–9.1 | 11.6–11.7 |

**Why we took it out.** It saves a quarter, and only on batches of hundreds, because only there do keys recur. At 3,000 transfers a second spread over the
relays, batches are small and there is no difference. The most that it can save, with every batch full, works out as:

| Transfers a second | Cores for signatures, ours | The library's |
|---|---|---|
| 15,000 | 0.20 | 0.26 |
| 30,000 | 0.40 | 0.53 |

Both fit in a relay's one core, and a full batch takes 3 ms longer in a wait of seconds. These are sums from the benchmark: we did not compare the two on a
running network. Against that, a mistake in the equation would let a forged transfer through, or split the validators, and only we had ever read it.
If relays are ever found short of a tenth of a core at full load, this is where it is.

**What stays.** A disagreement between single and batch checks could split validators, so `TestBatchAgreesWithSingleChecks` still gives both the
awkward cases: keys and nonces of mixed and small order, non-canonical points, and scalars beyond the order.

Small batches cost up to three times as much for each signature as full ones. The next gain is in checking more at once, not in the arithmetic.
