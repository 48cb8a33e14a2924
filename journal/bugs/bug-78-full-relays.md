# Bug 78: small relays that dropped votes took 12.7 s when the large ones were full

**Found by.** The review of the limits that our documents admitted.

**How it showed.** Three large relays with one core each sent most leaves to small relays, which held 29.6% of stake and dropped their votes. A transfer waited 12.7 s, and the test allowed 20.

**Cause.** A leaf went back to the full relays only at its sixth repeat, about 10 s into the height.

**Fix.** It goes back at the third. With the attack beginning at six different moments and 80 s simulated, the longest wait was 6.3 to 7.3 s. At the fourth repeat it was 8.6 to 9.7 s.

**Cost.** On machines that are too small for their table, a height that lasts 3.5 s for any reason now brings the leaves back to the full relays, which slows those. That has not been measured on 2,000 validators.

**Test.** `TestLeavesGoBackToFullRelaysWhenTheOthersDropTheirVotes`
