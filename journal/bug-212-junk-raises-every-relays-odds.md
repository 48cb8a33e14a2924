# Bug 212: junk raises every relay's odds, and one round of submissions then overruns the window

**Known issue.** If someone first sends all relays what they must refuse, members that then send every relay a large submission at once get many of them taken. Other members waited up to 13 s on a small network, and a large one may fare worse. No answer is wrong. The operators can suspend those members.

**Found by.** A tester of the fix for [bug 77](bug-77-collapse-on-crowded-machines.md), which caused it, on real processes.

**How it showed.** For 10 s a caller with no key sent each relay a megabyte of junk a few times a second. Then ten members offered each relay one submission of 1,024 trades. Of 33 relays, 14 to 22 took it, against 2 without the junk. A quiet member waited over 10 s in two runs of five, and 13.1 s at worst, on busy cores.

**Cause.** A relay doubles its odds of taking a large submission while it refuses some and the window stays empty. It refuses before it has checked a signature, and the odds are the relay's, not the sender's.

**Fix.** None yet. Counting only the refusals of callers that have proved a member would not be enough, since the attack needs members anyway. The odds need a cap that follows from what the window can bear. We keep the doubling, since without it an honest backlog was refused for 26 s with no attacker.

**Test.** `TestAStrangersJunkRaisesNoRelaysOdds`, which is expected to fail.
