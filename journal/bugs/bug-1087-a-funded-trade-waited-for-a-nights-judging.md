# Bug 1087: a funded trade waited until a hostile night had been judged

**How it showed.** Ten members delayed a stranger's funded trade by 4 s, and all together by up to 15 s, if it fell due with theirs. Version 3 had 2 and 6 s.

**Cause.** Only trades of later due times overtook the clock. It judges all of its own time before it settles any, and a backlog now begins at a quarter of the budget.

**Fix.** Until the clock has settled one, a position stands as it will be judged. So in a night's first block, each member's share overtakes too.

**Tests.** The last case of the script `bug-1085`, and `TestNoNumberOfHostileMembersAtMidnightDelaysAStrangersFundedPayment`.
