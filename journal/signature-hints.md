# Desks' signatures without AVX-512: hints, and short weights

**The problem.** Desks' signatures were 40% of a ledger node at 3,000 rows a second, on machines without AVX-512. In an equation a signature took a square root to decode its R, 16 or more additions for its weight, and its share of 30 additions for each key.

**The roofline,** on the libraries' arithmetic: an addition takes 0.2 µs, a square root 4.2, and SHA-512 with the scalars 0.8. Six additions and no root come to 2.2 µs, and 180 keys to 1.2 ms for each equation.

## What we chose

- **The batcher passes on each R's x,** which its admission check has computed anyway. Confirming one takes 0.25 µs. The hints follow the batch in messages between relays, outside its digest and its load, and are not stored. So no signed byte and no client changes, and a key in an HSM gains too. A wrong hint costs the root. They are sent from version 4, since an older build bans whoever appends to a batch.
- **Weights of 64 bits,** as our checks of votes have. They are secret, so each try at odds of 1 in 2^64 takes a message, and gets its batcher barred.
- **Two libraries.** curve25519-voi can't make a point from its coordinates, and filippo.io/edwards25519 has no sum with buckets. So the nonces go through Pippenger's method, written here over the second's addition, and the keys through the first's tables.
- **A range that fails is halved.** One bad signature then makes two to three times the work, at the price of large equations. Each batch used to be checked alone, at that of small ones. A batcher that forges is barred in any case.

µs a signature, of 180 keys, by `BenchmarkEquation`. Each is the least of 40 short runs, with both builds side by side on a busy Xeon.

| Signatures | 2 | 8 | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|
| Before | 49 | 27 | 22 | 14.5 | 11.3 | 8.7 |
| Short weights and our sum | 56 | 30 | 20 | 16.1 | 10.1 | 9.5 |
| With hints too | 51 | 25 | 15 | 9.9 | 6 to 8 | 3.3 |

So short weights only pay for the slower addition of the library that takes hints. The keys are what is left, at 7.5 µs each in every equation, so equations must be large.

## What failed, or was not built

| Option | |
|---|---|
| One library, with each key split into four terms of 64 bits | The same from 1,024 on, but 76 and 42 µs among 2 and 8, which is what admission checks |
| A hint from the signer (argued) | Both clients and the envelope's format would change, and an HSM would need the root anyway |
| A hint of 16 bytes (argued) | A denominator b that makes xb small, whose square then has an integer root. A byte costs next to nothing, so it wasn't worth more arithmetic of our own |
| Adding with seven multiplications in place of nine (argued) | A fifth of the sum, but it would be a formula of our own |
