# A few relays for each leaf, and a quota for each link

**The problem.** A relay served any leaf that asked. In the workload `split-brain`, 132 faulty leaves voted through every relay. Each honest relay checked those votes and sent them on, which more than doubled all the votes that relays carry.
On real machines the busiest honest relay received [nine times its healthy traffic](anchors.md#on-real-machines). And the budget bounded only what an honest validator sends, and not what it reads.

| Option | |
|---|---|
| Draw each leaf's relays in public | An attacker could then hold or knock out all of a large leaf's. Not built |
| Let each relay take only so many leaves | The faulty ones would take the places, at every relay. Not built |
| **A leaf and a relay work out from their network keys whether that relay must serve it** | `2d721b8`. It needs no message, and nobody else knows the answer |

A leaf is entitled to about 16 relays. That is twice as many as it ever uses, since half of them may be faulty or down. Each relay also takes four guests, for the rare leaf that has lost them all.

The same commit gave each link a quota. A peer that is over it is left unread, so TCP holds it back. Nothing is dropped and nobody is banned, so a quota that is too tight costs only time.
`dbb76ee` mended the simulator's check of that. It had counted what was read only when the next message arrived, and so blamed a validator that had kept its quota.

**The result, simulated on 2,000 validators.** The worst wait in `split-brain` fell from 8.5 to 4.3 s. But the anchors still received 3.8 times their healthy traffic, against an aim of 3.
The rest came from [appeals to them](longest-wait.md#fewer-appeals). None of this has been measured on real machines.
