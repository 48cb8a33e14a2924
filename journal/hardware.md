# What hardware a relay needs

**The problem.** [The rule for operators](../docs/operating.md#hardware) was a line through one point. These figures are from real processes on one 32-core AMD EPYC machine, whose other cores were busy.
Each is one run of about a minute, with a million accounts, at `a8744cc` or a build of the same hour. None is from small VMs.

    tidelab workload --out W --validators V --stake SHAPE --rate R --accounts 1000000 --bonds 50000 --duration 64s
    taskset -c 0-7 tidelab bench --workload W --out R --clients 3

## What it uses

| Transfers a second | Ledger nodes | Leaves | Ledger node, cores | With its validator | The rule | Sends, Mbit/s | The rule | The busiest sends |
|---|---|---|---|---|---|---|---|---|
| 500 | 25 | 225 | 0.026 | 0.056 | 0.058 | 0.9 | 1.0 | 3.0 |
| 500 | 50 | 450 | 0.029 | 0.062 | 0.058 | 1.0 | 1.0 | 1.6 |
| 500 | 75 | 25 | 0.031 | 0.047 | 0.058 | 0.6 | 1.0 | 2.0 |
| 800 | 150 | 50 | 0.024 | 0.038 | 0.062 | 0.8 | 1.3 | 4.0 |
| 3,000 | 13 | 107 | 0.068 | 0.097 | 0.095 | 2.7 | 3.5 | 6.7 |
| 3,000 | 25 | 225 | 0.061 | 0.091 | 0.095 | 2.8 | 3.5 | 9.9 |
| 3,000 | 50 | 450 | 0.072 | 0.111 | 0.095 | 3.0 | 3.5 | 6.0 |
| 6,000 | 25 | 225 | 0.118 | 0.150 | 0.141 | 5.7 | 6.5 | 17.6 |
| 12,000 | 13 | 107 | 0.202 | 0.231 | 0.232 | 10.4 | 12.5 | 19.1 |
| 12,000, with outages | 18 | 6 | 0.223 | 0.240 | 0.232 | 13.3 | 12.5 | 27.7 |

The row of 0.111 is [the median of three on all 32 cores](relay-cpu.md#the-second-attempt), and that of 150 ledger nodes had one client.
A ledger node takes about `0.02 + R / 66,000` core. Its validator takes 0.016 with next to no leaves, and 0.03 to 0.04 with nine leaves to each relay, whatever the rate. The number of ledger nodes has no effect that we can tell from noise.

Two runs had too few cores. In the second row the validators used 7.4 of the 8, and the worst wait was 12.4 s, with 2,118 rows late. At 6,000 a second they used 5.6 beside the desks, and it was 8.9 s. In the others it was at most 3.5 s.

## What to give it

We ran three outages of 30% in 110 s, with equal stakes, on fewer and fewer cores. The desks and the leaves used the same cores.

| Transfers a second | Relays | Cores | For each relay, times what it used | p99 and worst wait, s | A ledger node's threads waiting |
|---|---|---|---|---|---|
| 3,000 | 36 | 8 | 2.4 | 2.9, 3.3 | 0.19 |
| 3,000 | 36 | 5 | 1.6 | 3.3, 4.0 | 0.42 |
| 3,000 | 36 | 4 | 1.2 | 3.7, 4.5 | 0.67 |
| 3,000 | 36 | 3 | 0.96 | 15.7, **20.4** | 1.33 |
| 12,000 | 18 | 8 | 1.9 | 3.0, 3.4 | 0.33 |

So here twice the average is enough, and the cliff is at about the average itself. We advise eight times, for three reasons. Relays that share cores borrow each other's idle moments, and one on its own machine can't.
On 122 small VMs, `62eb38a` took 1.1 times the CPU that it takes here on a good day, and their speed differs by up to 1.7 times. And those VMs, where later builds have kept the promise through the same outages, have about a core for each relay, and we have tried no less there.

We did not measure how much bandwidth is enough. In the simulator, at 3,000 a second, a relay sent at most [5.6 MB in a height with 200 relays, and 9.6 MB with 443](forwarders.md). `R / 100 + N / 5` Mbit/s sends either in 0.65 s.

## Does a node say that it is short?

We overloaded small networks, and read `/health` and the metric behind the two alerts on four to eight nodes of each. We did not run Prometheus itself.

| | What they said |
|---|---|
| 12 ledger nodes behind one link of 15 Mbit/s | All were short of bandwidth |
| 9 ledger nodes on one core, with waits of 27 s | **Only one in eight was short of cores.** A process with one thread can't have more than one waiting. [Mended](bugs.md) |
| 4 ledger nodes on one core, after that | All were short of cores |
| 4 ledger nodes on two cores, settling 24,000 a second of 50,000 | **None said anything.** Not mended |

The limit of one waiting thread is high, then. But on the small VMs the busiest healthy validator came to 0.7, so a much lower one would raise false alarms.
