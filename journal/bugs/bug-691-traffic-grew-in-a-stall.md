# Bug 691: the traffic between relays tripled in a stall

**Found by** the outside checker's `long-stall`, whose check `flat-stall` failed.

**How it showed.** At 20 rows a second, the batches' traffic of 12 relays rose from 60 to 190 KB/s in 150 s.

**Cause.** We had guessed that clients took their backlog to each relay in turn. But counted by kind in the simulator, pushes grew no more frequent. Each grew from 380 to 1,800 bytes, since it listed every slot that was waiting for a block.

**Fix.** A push lists a slot for only 20 s. In four seeds the stall's last third had 12 to 22% more traffic than its second, and now has from 5% less to 1% more. The longest waits are the same to within 3 ms.

**Cost.** A relay that lacks an older batch learns of it only from its batcher's announcements, a canvass or a candidate. Those announcements still grow until the lanes are full, and were a twentieth of the pushes.

**Open.** On real processes, with seed 813090, the batches' traffic of all relays was then 86 KB/s in the second third and 76 in the last. But `flat-stall` judges each relay alone, and still failed for five of 12: one rose from 2 to 14 KB/s, as another fell from 18 to 4. Probably the six clients move from relay to relay, since in a stall all look bad. We have not tried keeping them still, which could leave one with relays that are cut off.

**Test.** `TestTrafficStaysFlatWhileDesksGoOnSendingInAStall`. `TestEachRelaysTrafficStaysFlatInAStall` is expected to fail.
