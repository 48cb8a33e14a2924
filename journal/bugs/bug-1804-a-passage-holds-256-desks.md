# Bug 1804: a first machine that passed calls on hung up on desks beyond 256

**Found by** an independent model-run test of standbys, on real processes.

**How it showed.** 400 desks called a first machine that stood by, and 144 were hung up on.

**Cause.** The passage took a quarter of a listener's room, to spare descriptors, even where there were plenty.

**Fix.** It takes the same 1,024 calls, as long as they need at most a quarter of the descriptors. It no longer splices, since each direction then holds a pipe.

**Cost.** Each call has 32 KiB of buffers. By reading, the active twin still sees all these desks at one address.

**Test.** `TestAPassageKeepsAsManyDesksAsItsTwinWould`
