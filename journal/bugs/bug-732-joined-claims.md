# Bug 732: a group's joined claims had a top trade refused

**Found by** an independent model-run test of an attempt at [bug 718](bug-718-a-senior-still-loses-its-cover.md).

**How it showed.** A covered older group lost its cash to younger trades, and a top trade that needed its payment was refused.

**Cause.** The attempt dropped all of a group's claims when one met an earlier trade's.

**Fix.** The attempt was not kept, so there is nothing to test.
