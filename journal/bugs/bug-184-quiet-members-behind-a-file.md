# Bug 184: quiet members waited behind another member's file in the Go client

**Mended by envelopes.** A submission now has one sender, so nothing needs parting, and nothing is split. The rule of a half went, and any member with under 1,024 outstanding goes first. That is how members with their own clients fare anyway. See [door.md](../door.md). The rest of this page is from before.

**Found by.** A tester of the core, on real processes, and then a review of that lead with controls.

**How it showed.** One member gave a client 300,000 transfers in 3 s, with 18 validators on 6 cores. Other members that used the same client waited up to 12.8 s in one run and 16.5 s in another. With a client of their own they waited 5.2 s.

**Cause.** Relays share blocks fairly, but most of a backlog waits in the client, which sent it oldest first. It also put all members in the same submissions, and a relay refuses a whole submission if one of its members is over its share.

**Fix.** While a member has 4,096 instructions outstanding, and at least half of all, those of members with under 1,024 go in submissions of their own. These get the relays' room first, and don't wait for their group to grow. The quiet members of the same case then waited up to 5.3 s.

A first try had no rule of a half. It split the groups of a backlog that 180 members shared, whose worst wait rose from 22 s to 27 s. A second asked for a sixteenth, and the figures here are of that one. But after a stall, a member with 15% of the rows then made everyone's new rows overtake their old ones, on machines that were short of cores.
With a half, nobody is kept apart there. The price is that several members' files at once still delay the quiet ones.

**Cost.** Beside a busy member, a group is sent in two submissions. The busy member itself waited 17.4 s, against 12.9 and 16.5 s before: too few runs to tell from noise.
A member with over 1,024 outstanding still takes its turn behind a larger file. And a client can't know that a member floods through another client, so that member can still get a shared submission refused.

The tester's case had ten members that flood and one that sends bursts, and waits of 36 s on 3 cores. On 6 cores its worst wait was 5.6 s before this fix. On 3, the cores were full and blocks were seconds late, so members with another client waited 21 s too. That is [bug 77](bug-77-collapse-on-crowded-machines.md)'s ground.

**A second fix.** Run again on 3 cores, 769 rows of quiet members were late, where 10,722 had been, and the worst waited 22.8 s. It was sent 0.3 s before a burst, and so shared a submission that was formed before its member became busy.
Now, while a member is busy, the quiet members' instructions leave any submission that no relay has, whether it was refused or never sent. They go in submissions of their own, and their old places stay empty. A relay may then check a group's signature once more.

| The tester's case, on busy cores | Quiet members' late rows, of 45,493 | Their worst wait | The busy member's worst wait |
|---|---|---|---|
| 2 cores, before | 531 and 4,359 | 26.4 and 37.7 s | 27.1 and 38.1 s |
| 2 cores, after | 0 and 282 | 8.4 and 10.3 s | 22.3 and 40.1 s |
| 4 cores, before | 0 | 5.8 s | 6.3 s |
| 4 cores, after | 0 | 5.5 s | 4.5 s |

The row that waited 10.3 s was sent half way between two bursts. We did not trace it.

**What is left.** Nobody is kept apart unless one member has half of the backlog. The two tries above show what a lower bar costs.

**Test.** `TestAQuietMemberDoesNotWaitBehindOthersFiles`.
