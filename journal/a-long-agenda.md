# A long agenda

**The problem** is [bug 1528](bugs/bug-1528-a-black-start-with-a-night-takes-85-seconds.md).
