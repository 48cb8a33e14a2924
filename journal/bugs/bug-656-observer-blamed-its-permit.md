# Bug 656: in a stall, an observer blamed its sound permit

**How it showed.** An independent model-run test of the operator's tools found it. Two of seven relays served observers. In a stall the observer said that its permit was refused, and answered no desk.

**The cause.** The fix of bug 476 counted a ban of observers as a refusal, by its code. A relay that just serves none gives the same code.

**The fix.** That code counts only if the observer's newest handover has the ban. Another code would not have helped beside older relays.

**The cost.** None.

`TestAnObserverBelievesInNoBanThatTheChainDoesNotHave`.
