# Parameters: ours against Dusk's

*Partly superseded by [its last section](#since-closing-blocks-and-secret-tickets). `tidewater sim` is now `tidelab sim`.*

**The problem.** Dusk's values were chosen for 10 s blocks and little absence. We promise a transfer
in under 10 s just after 30% of stake has gone. Which values matter for that, and where should they be?

**How we measured.** `tidewater sim parameters --validators 500 --seeds 32 --plot journal/parameters.svg`
(at c29b927) runs the real core through 32 outages for each row, with one parameter changed. The stake is
shaped like Solana's. The outages take each of eight choices of victims in turn, silently and with reset
connections, at a random point of a height. A wait runs from a desk's submission until half of the running
validators have made its block final, plus a trip back, for every transfer from 10 s before to 30 s after.
[simulator.md](simulator.md) says what is modelled, and has the defaults at 2,000 validators.

![The wait for each choice of parameters](parameters.svg)

| | p99 | worst | heights above iteration 0 | KB/s into the median validator | and the busiest |
|---|---|---|---|---|---|
| committee seats: 16 | 5.22 s | 6.36 s | 41% | 6.2 | 139 |
| committee seats: 64 | 5.10 s | 6.14 s | 28% | 6.1 | 130 |
| committee seats: 128 | 5.10 s | 6.00 s | 25% | 5.9 | 133 |
| committee seats: 256 | 5.08 s | 5.77 s | 22% | 6.3 | 136 |
| sequential iterations: 0 | 5.09 s | 5.61 s | 27% | 10.5 | 232 |
| sequential iterations: 1 | 5.08 s | 5.54 s | 22% | 7.2 | 151 |
| sequential iterations: 2 | 5.08 s | 5.77 s | 22% | 6.3 | 136 |
| sequential iterations: 4 | 5.09 s | 6.31 s | 22% | 5.9 | 124 |
| sequential iterations: 16 | 5.08 s | 5.69 s | 21% | 5.8 | 127 |
| parallel iterations: 1 | 5.07 s | 6.27 s | 20% | 5.9 | 120 |
| parallel iterations: 4 | 5.10 s | 6.65 s | 27% | 6.0 | 124 |
| parallel iterations: 14 | 5.08 s | 5.77 s | 22% | 6.3 | 136 |
| parallel iterations: 32 | 5.08 s | 6.53 s | 25% | 6.5 | 152 |
| iteration timeout, ms: 300 | 5.05 s | 5.56 s | 22% | 6.9 | 166 |
| iteration timeout, ms: 450 | 5.07 s | 5.62 s | 23% | 6.3 | 135 |
| iteration timeout, ms: 600 | 5.08 s | 5.77 s | 22% | 6.3 | 136 |
| iteration timeout, ms: 1000 | 5.15 s | 6.44 s | 27% | 6.1 | 134 |
| iteration timeout, ms: 2000 | 5.66 s | 8.16 s | 25% | 6.0 | 122 |
| collectors: 1 | 5.17 s | 6.42 s | 25% | 5.9 | 73 |
| collectors: 2 | 5.13 s | 6.29 s | 23% | 5.9 | 95 |
| collectors: 4 | 5.08 s | 5.77 s | 22% | 6.3 | 136 |
| collectors: 8 | 5.03 s | 5.92 s | 24% | 6.6 | 183 |
| uplinks: 2 | 5.38 s | 7.12 s | 26% | 3.5 | 82 |
| uplinks: 3 | 5.14 s | 6.63 s | 24% | 4.7 | 102 |
| uplinks: 4 | 5.08 s | 5.77 s | 22% | 6.3 | 136 |
| uplinks: 6 | 5.02 s | 5.64 s | 24% | 9.1 | 197 |
| roll call: false | 6.06 s | 7.38 s | 25% | 6.4 | 105 |
| roll call: true | 5.08 s | 5.77 s | 22% | 6.3 | 136 |
| Dusk's values: 2 s blocks | 116.26 s | 122.84 s | 21% | 6.3 | 85 |
| Dusk's values: 10 s blocks | 123.36 s | 127.77 s | 29% | 1.5 | 37 |

The worst of 32 is noisy. The schedule follows from the genesis, so each row meets other proposers and
collectors, and differences of half a second there mean nothing. With no outage, p99 is 4.8 s: 2 s to get
into a block, 2 s for the later block, and the trips.

## What we chose

The first guesses turned out to lie on a plateau, so none was changed.

- **Roll call: on.** It takes a second off p99, more than any other choice near the defaults.
- **Timeout: 600 ms.** The worst wait grows about twice as fast as the timeout. 300 ms gains 0.03 s of p99
  and costs a fifth more traffic at the busiest relay. The simulator has no validators competing for a core,
  so the slack stays.
- **Committee: 256 seats.** With 64, 28% of heights need a later iteration instead of 22%, and it saves
  almost no traffic, since large validators hold many seats.
- **Sequential iterations: 2.** We guessed that this would matter most. With the roll call it hardly
  does, even at 16, because a hopeless iteration takes no time. But each proposer that dies just after
  checking in, or attacks, does cost time, so few is safer. With none, traffic is two-thirds higher.
- **Parallel iterations: 14.** No width stands out: the emergency block covers for a narrow one. 14 costs
  little, and makes an empty block by chance a one in 200 million event (0.3^16).
- **Collectors: 4. Uplinks: 4.** Doubling the collectors, or six uplinks, gains 0.05 s for a third or more
  of extra traffic at the relays. Two uplinks cost over a second at worst.

## Dusk's values

Those rows have 64 seats, 16 sequential and 34 parallel iterations, a 7 s timeout, an emergency block
after 102 minutes and no roll call. They run in our protocol, not in Dusk's code, so they are an approximation.

- It flatters Dusk in that there is one committee and not two, its seats are drawn systematically, a failed
  iteration costs one timeout that never grows, the last 34 iterations open together, and one later block
  makes a block final where Dusk needs two for each failed iteration without a certificate.
- It is unfair in that all stake votes twice, and our routing waits scale with the timeout. Twelve
  collectors and eight uplinks stand in for gossip, to keep the latter out of the result.
- Their p99 comes from the outages that aim at the next proposers, which run through all 16 timeouts. Their
  medians are 10.8 s with 2 s blocks and 20.0 s with Dusk's own 10 s.

## What mattered more than any parameter

Both were found by reading the traces of the worst outages at 2,000 validators.

- **Where votes go when their collectors are dead.** Trying 16 more each second gave a worst wait of 9.7 s when
  the outage took a height's first 48. Going in one step to the largest relays that hold a third gives 6.2 s.
- **Which relays a leaf uses.** With four at random, losing the many small relays cut off more stake than the
  quorum could spare (p99 5.7 s, in one run). With one from each band of stake it is 5.2 s. An outage aimed at
  the bands still costs that much, and is the worst that we know.

## Since closing blocks and secret tickets

The figures above are from before [closing blocks](closing-block.md). Three choices have changed.

**2,048 seats instead of 256.** A seat of 256 is 0.39% of stake, and most seats go to validators that hold far less. So a third of a committee can be cut off for well under a third of stake. An adversary that
read the tickets as they appeared, and cut off the cheapest seats 100 ms later, kept desks waiting for 62 s. With 2,048 seats the same strategy costs 5.3 s. They also end the 3% of committees that had no quorum when 30% of stake was away.
The price is that more leaves have a seat, and so check one more signature in each interval.

**The roll call no longer judges committees, and leaves get no advice.** It used to skip any iteration whose committee seemed to lack a quorum, and relays told their leaves. One unsigned lie could make every iteration look hopeless.
With large committees there is nothing left to skip but an absent proposer, and a leaf needs no advice, because it validates whatever its uplinks show it.

**Proposers are no longer suspended.** A proposer that lost its iteration used to be skipped for a while. An attacker has dozens of proposers, and could also have honest ones suspended.
A proposer that checks in and then does nothing costs 300 ms.
