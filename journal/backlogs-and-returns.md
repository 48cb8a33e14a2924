# What the four disasters showed of desks and relays

**The problem.** Offered four times its capacity, a network settled half to two-thirds of its best. Desks had twice had no receipts for 13 s while the chain went on. And [the four disasters](four-disasters.md) had just been played at full size for the first time.

## Overload

**How we knew.** Six relays share one core, and 180 clients three others. We counted every message of the clients. At 16,000 rows a second they offered 800 envelopes a second, of 10 to 45 rows, and relays took the smallest first. An envelope has a signature of each counterparty in it, so a row cost a relay 49 µs, of which executing was 8. The roofline, with envelopes of thousands, is about 12.

These are single runs on a crowded Xeon, where one build varies by a third. The old build kept up with 4,000 a second there, and not with 6,000.

| At 16,000 a second; each row adds to the last | Receipts a second, from 10 s on | What was still wrong |
|---|---|---|
| Before | 2,400 | |
| Relays give refused desks appointments, 25 ms apart, and a gathering waits while an envelope has no room | 2,600 | Some relay always takes a tiny envelope, so no client knew of a backlog. Slow relays passed for a narrow uplink, which cut envelopes to 128 |
| A gathering also waits once a row is 7 s old and blocks are slow, and `Via` then has no effect | 4,100 | 1,000 pings a second, since some relay is always in doubt |
| Only a relay in use causes pings, and fewer while blocks are slow | 3,600 and 6,000 | At 32,000 the first seconds' tiny envelopes took every appointment: 3,600 against the old build's 3,900 |
| Small envelopes without room are gathered again | 5,400 at 32,000 | Relays said "room" to many at once, and then read and refused 300,000 rows a second |
| What is at the door counts against room, and an old row holds a gathering for only 4 s | **6,200** | Over 40,000 rows a second are still read and refused |

Then the two builds ran in turn, for 50 s each, while the machine grew quieter.

| Offered a second, in the order of the runs | 16,000 | 6,000 | 16,000 | 32,000 | 16,000 |
|---|---|---|---|---|---|
| `2adf9fcb` | 2,435 | 3,292 | 3,841 | 4,631 | 5,259 |
| `87d24451` | 6,771 | 5,831 | 8,316 | 9,626 | 9,943 |

A backlog now settles faster than a load that the network can bear, since its envelopes are larger. The first 15 s are still slow: relays take small envelopes until their express lanes are full.

| Not built | Why |
|---|---|
| Backing off at the client, as Ethernet does | Whoever was last served asks most often, and is served again |
| A question that waits at the relay for room | It needs a grant that expires, and most grants would go to clients that have sent elsewhere |
| Holding a gathering until the envelope before it is answered | We had this for half an hour. After a stall it would keep the whole backlog at the desks until the first block is final |
| A lower age than 7 s | An attacker can make a row that old, and the next row would then lose a block too |

In the simulator, 70 validators are dark for 20 s at 10,000 rows a second. Six seconds after the restart the old client had 91,000 more receipts, and the new one 113,000. Both had nearly all after 11 s. At full size the backlog's end was set by executing, and then by the night's long blocks.

## Returns

- **After a black start every relay had just returned,** and each such relay got a stand-in. So by the code each client would connect to all 136. It now stops at 24. In the dark it dials about 90 times a second, not 160.
- **When 20 paused relays resumed on six cores, rows waited 30 s.** Each of 180 clients had a handshake waiting at each, and all ended just as those relays took the cores to catch up. We had expected a storm of redials, but there were only 1.6 for each link. A client that is served now has four such calls at most. It also reviews calm links a third as often, which had been a seventh of a quiet desk's time. With both, the worst wait was 9.6 s, and in a smaller case 6.9 s in place of 12.4. Each is one run, and we did not time them apart.
- Pinging idle links half as often saved little, and left them unproved for longer. We took it out.

## The silences

- One cause was [bug 1115](bugs/bug-1115-part-of-an-envelope-had-no-sending-time.md), which starved desks brought out. It hits one client at a time, so it was hardly the 13 s.
- At full size one machine's 60 desks had no receipt for 8 s. Its host was taking five of its eight cores, and the sampler in the same process missed four samples. The report had said "stood still for 1.1 s", since it overlooked a standstill within a sample. That is mended.
- The two silences of 13 s were on a contended host too, and ended just after relays had returned. Their records are lost, so **that these are their causes is not proven.** Nights on 7 and on 4 validators had none, the second with disks of 6 MB/s.

## A cut with several relays behind it

In `overlap` the worst wait was 5.3 s. A relay among the 15% that were cut off found three witnesses on its own side, and said "replicated". Desks believed that until a block had missed their rows, and so lost two.

More witnesses would not do, since a batcher hears only from forwarders, and finds those among whoever answers. But an acknowledgement already tells a slow ledger, which gives no height, from a relay that has not heard of the newest block. The client now sends elsewhere what such a relay holds. By the trace that saves one block. The simulator's cuts never gave a false "replicated", and its worst wait is 2.6 s either way.

## The breach

- **400 equivocating leaves each sent five votes for each block to every relay.** A machine's packets rose from 5,000 to 18,000 a second, a relay's validator took 0.23 core in place of 0.05, and pairs took 2.4 s. A stranger's quota lasted for the whole attack, and a link that is left unread still costs packets. So a stranger that keeps voting is banned.
- The ban alone was worse in the simulator: the banned dialled again at once, and relays made 65 handshakes a second in place of 28. They are now refused at their pass. Relays then receive 137 packets a second in place of 230, but the simulator's packets are cheap, and its waits are the same: 4.6 s at worst against 4.5.
- **Busy clients had up to 110 links.** A repeat with a retired table's receipt reads a page of the history, and each such read first asked a third of stake for the head. It never needed that.
- **443 new keys need 28 changes, and over three minutes.** Each change holds a desk's receipts up for about 45 ms of its own work. With 64 keys in a change there would be 7, but each would cost every leaf four times as much at once. We left it at 16: see [bug 1260](bugs/bug-1260-new-keys-take-minutes.md).
- **The new version never came into force, and we first blamed those keys.** But tracks take turns, so a version is proposed after one change of keys at most, which `TestAVersionDoesNotWaitForAQueueOfNewKeys` now shows. The operator's log says that the request was never accepted, since no node served its client. That client's last failure was a committee "short of a quorum", which is how another chain's block looks, and the run recorded no table at all. So it had most likely met [bug 1116](bugs/bug-1116-bans-before-the-first-block.md), and the run says nothing of an upgrade during a drop.

## Does the busiest member wait longer?

On a full-size peak day its median was 2.98 s, and the others' 2.3 s. We suspected the holds above. But it sends four fifths of its rows in the peaks, which are also when stake drops out, and the others send under half of theirs then. And its host took 1.8 of its machine's 8 cores.

| Immediate rows that were sent in the peaks | p50 | p99 |
|---|---|---|
| The busiest member | 3.11 s | 5.35 s |
| Others on its machine | 2.82 s | 5.31 s |
| Others on the two machines that were not robbed | 2.68 s | 4.52 to 4.54 s |

So the p99 goes with the machine. In two other runs its machine was hardly robbed, and that machine's median in the peaks was 0.07 and 0.13 s above those of others that were not.

What is left is the reading of its tail. It has about 23,000 receipts in a block, which come in pages one after another. In the median block the first large envelope was answered 0.16 s after a relay had shown the block, and the last after 0.44 s. At worst that took 1.5 s. Its client also asks about ten other tails at that moment, since the bench has it stand in for others' steps of chains.

We played the day's first 24 s on 7 validators and 16 cores, with no faults and the builds in turn.

| In the peak, three runs each | Its p50 | Others' p50 | Its p99 |
|---|---|---|---|
| `2adf9fcb` | 1.88, 1.79, 1.71 s | 1.70, 1.64, 1.63 s | 2.84, 2.70, 2.64 s |
| With this page's changes | 1.78, 1.77, 1.70 s | 1.63, 1.62, 1.58 s | 2.71, 2.72, 2.73 s |

We changed nothing. To read a block's pages from several relays at once, or to verify them side by side, could save at most 0.15 to 0.3 s of its median. The day's one late row is [bug 1285](bugs/bug-1285-a-first-uuid-can-wait-for-its-history.md).
