# Bug 79: two liars held back a rejection for ever, and an instruction that grew too old waited 16 s

**Found by.** The review of the clients and the API, and the outside check of the promises.

**How it showed.** Five relays of seven rejected a transfer, and after 150 blocks the desk had no answer. With no fault at all, an instruction that grew too old while it was pending was answered after 12 to 16 s.

**Cause.** The client believed no rejection while any working relay held a copy and had not rejected it. Two liars' copies never ran out together. And an honest relay said nothing of an instruction that its block had dropped, so its copy counted for six blocks.

**Fix.** A holder has its chance only until a block passes the submission over. From then on a credible rejection is the answer, and the submission goes to every connected relay. In TypeScript a holder has 6 s. A relay tells the stream when a pending instruction has grown too old, and the client sends it again. The first fix took that word from any link, even one that had yet to show who it was, and so counted it as validator 0's. Now only a holder is heard.

**Cost.** `SettleResponse` gains the event `ask_again`. A submission that some relay has rejected, and that a block has left out, is checked by all the connected relays.

**Test.** `TestTwoLiarsCannotHoldBackARejection`, `TestANodeThatHoldsNoCopyCannotHaveAnotherPassedBy`, `TestAnInstructionThatFallsBelowItsBarWhilePendingIsSoonAnswered`, sdk/typescript/test/client.test.ts
