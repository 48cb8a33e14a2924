# Bug 49: a stranger took 1 GB at the API before any request began

**Found by.** The review of hangs and unbounded work.

**How it showed.** 2,000 hellos that offered 32,000 protocols held 1,089 MiB, and 2,000 heads of HTTP/1.1 with 4,000 empty fields held 949 MiB.

**Cause.** Only the limit on connections applied until a handler ran.

**Fix.** A handshake may take 6 KiB, and a head 8 KiB in 100 fields. Meanwhile the connection takes places among those of [bug 48](bug-48-unread-answers.md), as many as the worst case needs, unless what has come is as short as an honest one. A certificate that is begun after the handshake is cut off too.

The first fix gave a head's places to every idle connection of HTTP/1.1 too. So 256 honest ones took all the places, and then any desk with a burst of calls could be hung up on. An idle connection now takes none. It can hide 1.5 KiB of a head behind its last request, which takes no more memory than the buffers of HTTP/2.

**Cost.** A node takes 1,024 connections, where it took 2,048, since each can hold 110 KiB of buffers. A head could be 16 KiB. At most 512 of the largest handshakes are under way, or 256 heads of HTTP/1.1 of over 1 KiB: beyond that the oldest is closed.

**Test.** `TestConnectionsOfHTTP1ThatAreBetweenRequestsCrowdNobodyOut`, `TestAStrangersConnectionsHoldLittleMemory`
