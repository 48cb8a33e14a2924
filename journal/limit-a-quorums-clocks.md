# Limit: clocks that go wrong together look like clocks that are put right together

**Known issue.** If over two-thirds of stake *starts* with fast clocks, or keeps them, the chain's time runs ahead, and trades settle and instructions expire early. If the clocks of a third or more jump together, transfers wait while the old time and the new show different days, until they are set right or a third of stake whose clocks haven't jumped shows the new time.
Failing both, nodes keep to the old time for five minutes, or as long as a jump forward is large, and trades end late. So set the clock before starting a node, and restart one whose `ClockJumped` alert is for a correction.

Let Q be 70% of stake, honest and connected. In each pair of worlds its validators have the same disks, clocks and messages, so they act alike. The other 30% may be faulty, and say in one world whatever it would in the other.

**A start.** Q starts with clocks that show two days after the last block. Either they are fast, or the power was off for two days. In the second world transfers must confirm within 10 s, and must not be dated two days back.
So Q dates blocks by its clocks, and in the first world the chain's time runs ahead. A jump that lasts must be followed in the end for the same reason, or one pause would stop transfers for good.

**A jump forward.** The clocks of Q jump from Monday to Wednesday. Either they have gone wrong, or its machines were paused for two days, which stops their monotonic clocks too, and have been put right.
A transfer that is dated Monday is backdated in the second world, and may take a coupon from its holder. One that is dated Wednesday makes every instruction expire in the first. Neither can be undone, so Q takes no transfer until its clocks go back, or the jump has lasted.
Within a day it goes by the old time, since a late trade can still settle. With between a third and two-thirds of stake in Q, the first half of this holds by itself: the promise about record times then rests on Q.

**A jump back** is the same. If a day ends by the old time, a block of the new day ends that day early if the clocks were put right, and one of the old day is backdated if they went wrong.

Messages can't tell the worlds apart, since machines that are paused together see no gap in each other's. Only those outside Q saw one, and [their word counts](../docs/specification/protocol.md#polling-the-clocks) as soon as they hold over a third.
