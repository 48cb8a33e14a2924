# Bug 678: a file never got through a narrow uplink

**Found by** an independent model-run test of `submit`, with the desk's uplink shaped.

**How it showed.** At 512 kbit/s or less, most of 5,000 lines ended undecided, with "no answer for 1m0s".

**Cause.** The client took a slow upload for a slow relay, and sent copies to the others over the same line. Relays hang up on a request that takes 10 s, so all began again. At 128 kbit/s even one full envelope takes longer than that.

**Fix.** `client/uplink.go`. If two relays, or the only one, have been receiving a large request for 5 s, and none has acknowledged any, all links share a window of bytes, and envelopes are signed again with 128 instructions each. Quick acknowledgements open the window again. The file now takes 32 s at 512 kbit/s and 89 s at 128, in one run each.

To start every client with a small window was weighed. That would cost all desks round trips and signatures, for the sake of few.

**Cost.** The first 10 s or so are lost, and a key signs more often on such a line. An envelope that was signed elsewhere can't be cut.

**Test.** `TestAFileGetsThroughANarrowUplink`.
