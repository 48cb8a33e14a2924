# Bug 51: copies of an instruction that gets no outcome shut desks out of every relay

**Found by.** The review of the clients and the API.

**How it showed.** On a healthy, idle chain every submission got `too many instructions are pending`, for four minutes. One counterparty could do that to one desk with copies of a DVP, and a few tiny leaves could do it to all with petitions.

**Cause.** A relay keeps a watch for each pending instruction, and one that gets no outcome stays for over 128 heights. Every copy counted against the instruction's sender, each validator counted as a sender, and at the limit whole submissions were refused.

**Fix.** No submission is refused for want of a watch. An instruction that gets none still goes to the pool, and is listed under `ask_again`, so the client gets its receipt by sending it again. A member is charged only for the first copy of each set of terms, and gets no more than is still free. Further copies and all petitions have one share in common. A retry for which there is no place among an open trade's followers is listed in the same way. The first fix missed an instruction that finds no such place at its first step, because somebody's eight copies came before it: its ending came up to 30 s late. Its stream now gets `ask_again` too.

**Cost.** While the common share is full, the receipt of a petition, or of an instruction that somebody else sent first, comes up to half a second later. Members' watches have seven eighths of the room that they had.

**Test.** `TestCopiesOfAMembersInstructionKeepNobodyOut`, `TestNoCrowdOfSendersTakesAllTheWatches`, `TestOneMemberCannotTakeEveryWatch`, `TestASessionThatWillNotBeSentAnEndingIsToldToAskAgain`, `TestASessionThatFindsNoPlaceAtATradesFirstStepIsToldToAskAgain`, `TestAReceiptComesFromARelayThatMustBeAskedAgain`
