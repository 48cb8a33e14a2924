# Limit: the chain's time can lag behind the clock

**Known issue.** If every quorum has needed a validator ever since its clock went slow, so that no poll could correct it, the chain's time falls behind by up to that clock's error, and dated trades are as late. An instruction can then settle after its expiry by the clock, if it was sent in time, or if a program that uses neither client sends it to a relay that is faulty or slow. So keep clocks right, and take only a receipt as proof that an instruction has expired.

**The lag.** [clocks.md](clocks.md#no-protocol-can-do-without-an-assumption) has the argument. After a power cut at noon, validators S with 16% of stake read noon on their clocks, and all the others that are connected say 12:02. Either S is slow, or the others are fast and faulty.
S sees the same in both worlds, and no block is final without it. If S accepts 12:02, trades settle early in the second world, which can't be undone. So S refuses, and in the first world the chain's time lags.

**The late instruction.** The second world promises no receipt, since too little of its stake is honest and connected. So take a third: it is noon, and the others, with 57%, are all honest and have fast clocks. The 27% that is away has right clocks, so every assumption of the promises holds.
A desk gives a relay of S an instruction that expires at 12:01. It is in time, and must settle within 10 s. So S batches it, and the validators whose clocks say 12:02 let its block pass.
Each of them sees the same in the first world, and so it settles there too, a minute late. A faulty relay need only do what that relay of S does.

It is the same when faulty proposers have caused the lag. A validator whose clock says 12:02 sees blocks of noon that a quorum has ratified, just as it would in the third world. A poll could tell the two apart, but only if its messages are on time.

Only the desk knows which world it is in, since the expiry is by its own clock. So [the clients keep back](bugs/bug-37-settled-after-its-expiry.md) what is too late by that, and so does a relay by its own.

We weighed having such relays refuse any block that holds it, which gives up the 10 s in the third world. It would stop nothing that 37% of stake, slow or faulty, chose to check. And a block takes a batch whole,
so whenever the chain's time lagged, one instruction that expired on its way would hold up all the others in its batch.
