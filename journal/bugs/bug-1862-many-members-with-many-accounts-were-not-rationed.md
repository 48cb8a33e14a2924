# Bug 1862: a flood from many members' many accounts was not rationed

**Found by** an independent model-run test of the fix of bug 1596, which caused it. No release had it.

**How it showed.** Bug 1441's payments, spread over 32 members of 200 accounts each, were all late after the night, by up to 46 s. None was refused.

**Cause.** No account made enough wait to be rationed. And the fallback compared one member's waits with the whole network's ration.

**Fix.** A block is a surprise if all members' new sources together have had over a ration. In one run of the case no payment was then late, and the longest wait was 3.7 s.

**Test.** `TestAFloodFromManyMembersManyAccountsIsRationedToo`.
