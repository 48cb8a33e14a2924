# Bug 594: several members together could fill a relay's memory

**Found by** an independent model-run test of the fix of bug 507, as a lead.

**How it showed.** In the mempool's test, 30 members repeated envelopes that could get into no block. The relay then refused every other member.

**Cause.** A member could have as much memory as it left free. So each in turn took half of the rest.

**Fix.** A member may always have 256 KiB, whatever the others have.

**Cost.** The bound on that memory is 128 MiB and 256 KiB for each member.

**Test.** `TestMembersThatFillARelaysMemoryTogetherShutOutNoOther`
