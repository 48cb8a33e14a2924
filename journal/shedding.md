# Shedding a faulty peer

**The problem.** With 440 relays on full machines, a fifth of stake that equivocated took a machine from 4,500 packets a second to 25,000, and rows waited a minute ([bug 1529](bugs/bug-1529-liars-packets-fill-crowded-machines.md)). Evidence closed no link. A forger was banned for 7 s, and called once a second meanwhile. A flooder's link only went unread.

A long ban would end that, but a validator may be repaired at any moment, nobody can tell, and 10 s later its stake may be needed. The specification has the rules for [bans](../docs/specification/network.md#bans) and [quotas](../docs/specification/protocol.md#the-budget).

## The design

- **Two of a peer's own votes that break a rule shed it,** with no pairing. The link shows who sent them, so nobody can be framed, and votes that a relay only carries don't count. The pair is kept until it has been checked, since the peer sends no more.
- **A ban lasts a minute, unless the chain needs the peer.** From 7 s on it ends when a block is late, or the peer has a new key, or says that it has just started. A liar can say that too, and then has only short bans. We first believed it once in ten minutes, which was [bug 1795](bugs/bug-1795-a-repaired-validator-stayed-shed.md).
- **A banned caller is kept waiting, and not refused.** It then calls once in 10 s, whatever its build, and is in the moment its ban ends. What it sends meanwhile goes stale in its own queue.
- **A peer that stays beyond its quota is hung up on, and shed only if it still does.** While a link is read at its quota, a flood looks like an honest backlog of any age. But a backlog goes with its connection.
- **A stranger that votes without a greeting is hung up on,** and must then wait among the guests.
- **A relay that shares its cores checks one accusation a height,** and not eight. At full size they took a tenth of its time, just as each height opened.

## What each step gained

This is the simulator: 600 validators with 220 relays on 30 computers, of which a fifth of stake equivocates for 25 s. Each row is one run, and near this limit any change of the draws moves a wait by seconds. A wait that was still open at the end counts as "over".

    tidelab workload --out W --validators 600 --relays 220 --scenario double-sign --share 0.2 --victims random --busy-members \
        --rate 200 --duration 30s --fault-at 5s --fault-for 25s --accounts 1000 --bonds 100 --members 30
    tidelab sim play --workload W --computers 30 --row-weight 8 --slowness 1.4 --packets --until 30s

| Before [stand-ins](stand-ins.md) | Heights gained | Worst wait | Faulty relays' packets of votes a second, after the first 5 s |
|---|---|---|---|
| As it was | 2 in 20 s | over 20 s | 41,000 to 84,000 |
| Shedding | 4 | 22.1 s | 13,000 to 39,000 |
| And [fewer nods](asking-for-nods.md) | 4 | 18.5 s | 9,000 to 36,000 |

| With stand-ins | | | |
|---|---|---|---|
| As it was | 2 in 20 s | over 20 s | 51,000 to 97,000 |
| Shedding and fewer nods, two seeds | 8, 8 | 18.7 s, over 15 s | 13,000 to 52,000 |
| The same, but no liar says that it has just started | 6 | 21.7 s | 14,000 to 37,000 |
| That, and never a recall, which would break the promise | 10 | 16.2 s | 5,000 to 9,000 |
| That with recalls, strangers hung up on, and fewer accusations | 10 | 15.7 s | 14,000 to 28,000 |
| And a recall put off while heights are ratified | 18 | 11.1 s | 8,000 to 11,000 |
| As kept, with the liars' one false start, on the second seed | 14 | 14.5 s | 17,000 to 50,000 |

At full size, shedding and fewer nods together with that day's other changes took the crowded day's worst wait from 65 s to 25. The last two steps came after that run.

**What we had wrong.** We first recalled everyone 4 s after the last final block. On full machines a pair takes longer than that because of the liars, so every slow pair let them back in, and made the next one slow. A ratified height shows that a quorum can do without them, so on shared cores it now puts the recall off.

## What it costs

- **A repaired validator that is not restarted may stay out for up to a minute,** if the chain moves without it. In 150 random runs, the last of the reformed liars was back after up to 53 s, where it had been 6. When 30% was shed and repaired, and another 30% then dropped, the worst wait among 20 simulated relays was 5.3 to 6.0 s. We have not played that at full size.
- On shared cores, an attacker whose stake is needed for each height can put a recall off until 10 s after each final block. That takes a repaired validator to be needed at the same time.
- An equivocator's votes used to help quorums, and now don't.
- Evidence against hundreds reaches each crowded relay at one a height.

## Not built

- *Banning votes that went to a relay which collects nothing.* Views of who collects differ, and a trial banned an honest relay.
- *Banning kinds of vote that honest validators never sign,* such as an attestation at iteration 0. The lab's equivocator sends those, and a real one needn't.
- *Spreading evidence.* Each relay would pay two pairings for each of 450 liars.
- *A refusal that says how long to wait.* It needs a new message, and older callers would ignore it.

## What still stands in the way

- **A careful liar is never shed.** One that contradicts itself to nobody, forges nothing and keeps to its quota may send each relay 20 packets a second. That is three times what the lab's equivocator sent at full size. A lower quota needs a lower bound on honest repeats in a stall. Nor can anything in a node stop packets to a closed port.
- **One that always says that it has just started is shed for only 7 s at a time.** The lab's attackers say so only in their first 30 s, as any node does.
- The lab's equivocator shows a contradiction to only half of the relays, until a height has rival blocks. So the first slow pair remains, and is 7 s in the runs above.
- Ledger nodes' bans still last 7 s.

## The lab's attackers

They were changed so that this defence disarms none that could avoid it. The flooder's made-up votes, and the liar's, no longer contradict each other. An equivocator's engine sheds no accomplice, and one in an ambush gives itself away only once it has made the fork.
