# Bug 184: quiet members waited behind another member's file in the Go client

**Known issue.** If several members use one Go client, those that send just as another begins a large file can share its first submissions, and are refused with them while that member is over its share. On flooded machines that were short of cores, they waited 23 s. No answer is wrong. Quiet members also wait behind the files of three or more members at once. Give a member that sends large files a client of its own.

**Found by.** A tester of the core, on real processes, and then a review of that lead with controls.

**How it showed.** One member gave a client 300,000 transfers in 3 s, with 18 validators on 6 cores. Other members that used the same client waited up to 12.8 s in one run and 16.5 s in another. With a client of their own they waited 5.2 s.

**Cause.** Relays share blocks fairly, but most of a backlog waits in the client, which sent it oldest first. It also put all members in the same submissions, and a relay refuses a whole submission if one of its members is over its share.

**Fix.** While a member has 4,096 instructions outstanding, and at least half of all, those of members with under 1,024 go in submissions of their own. These get the relays' room first, and don't wait for their group to grow. The quiet members of the same case then waited up to 5.3 s.

A first try had no rule of a half. It split the groups of a backlog that 180 members shared, whose worst wait rose from 22 s to 27 s. A second asked for a sixteenth, and the figures here are of that one. But after a stall, a member with 15% of the rows then made everyone's new rows overtake their old ones, on machines that were short of cores.
With a half, nobody is kept apart there. The price is that several members' files at once still delay the quiet ones.

**Cost.** Beside a busy member, a group is sent in two submissions. The busy member itself waited 17.4 s, against 12.9 and 16.5 s before: too few runs to tell from noise.
A member with over 1,024 outstanding still takes its turn behind a larger file. And a client can't know that a member floods through another client, so that member can still get a shared submission refused.

The tester's case had ten members that flood and one that sends bursts, and waits of 36 s on 3 cores. On 6 cores its worst wait was 5.6 s before this fix. On 3, the cores were full and blocks were seconds late, so members with another client waited 21 s too. That is [bug 77](bug-77-collapse-on-crowded-machines.md)'s ground.

**What is left.** Run again on 3 cores, 769 rows of quiet members were late, where 10,722 had been, and the worst waited 22.8 s. It was sent 0.3 s before a burst. A submission that was formed before its member became busy is never split.

**Test.** `TestAQuietMemberDoesNotWaitBehindAnothersFile`, `TestAQuietMembersGroupLeavesOnTimeBesideAnothersFile`, `TestMembersShareSubmissionsUnlessOneHasMuchOfABacklog`. `TestAQuietMemberIsPartedFromAFileThatBeginsInItsSubmission` is expected to fail.
