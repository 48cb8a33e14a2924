# Checking desks' signatures: our own batch equation, taken out and put back

*Superseded by [groups](groups.md): keys no longer recur in a batch, so the equation and the larger lots are gone again.*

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

It saves a quarter at most, and only where keys recur within a batch. To see whether desks would notice, we ran `tidelab bench` on four relays
for 12 s, with both builds side by side on a shared machine. With so few relays batches are large, which favours our equation.

| Transfers a second | | Our equation | The library's |
|---|---|---|---|
| 3,000, two runs | a relay's cores | 0.316, 0.304 | 0.325, 0.312 |
| | p99, s | 4.21, 4.20 | 4.20, 4.21 |
| 15,000, three runs | a relay's cores | 0.755, 0.766, 0.789 | 0.812, 0.826, 0.860 |
| | p99, s | 4.21, 4.25, 4.21 | 4.21, 4.24, 4.23 |

**Why we took it out.** The wait is the same, and the price is 0.01 core at 3,000 transfers a second and 0.06 at 15,000. Against that, a mistake in the
equation would let a forged transfer through, or split the validators, and only we had ever read it. We did not run 30,000 a second, where the
benchmark above implies 0.13 core. If relays are ever found short of that much at full load, this is where it is.

**Why we put it back.** Relays were then found short. On 2,000 validators, [working off a backlog](busy-relays.md), these checks were 48% of a relay's time. So we measured what a desk sees there:
28 validators of equal stake on 4 cores, 21 of them relays, at 3,000 rows a second with `--lifecycle 0.3` and a burst of 12,000 a second for 8 s. Six runs went side by side, and the builds took turns on the cores.
A lot is the batches that are checked together. In a backlog it may grow to four times its usual size.

| Worst wait of an ordinary row | Runs | Best run | Median | Worst run |
|---|---|---|---|---|
| The library's | 10 | 25.7 s | 31.9 s | 38.0 s |
| The library's, with larger lots | 6 | 29.9 s | 34.0 s | 36.6 s |
| Our equation | 4 | 25.7 s | 27.1 s | 29.9 s |
| **Our equation, with larger lots (kept)** | 10 | 19.7 s | 22.7 s | 32.7 s |

Those machines are far too small, which is the point of the trial. Larger lots pay only with our equation, where a key costs one term however often it recurs. On machines that keep up, desks still notice nothing.
The risk is as it was, so the equation is held to the library's verdict on single signatures by a fuzz target as well as by the test below, and has mutants of its own.

**What guards it.** A disagreement between single and batch checks could split validators, so `TestBatchAgreesWithSingleChecks` still gives both the
awkward cases: keys and nonces of mixed and small order, non-canonical points, and scalars beyond the order.
