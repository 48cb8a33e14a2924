# Bug 47: a stranger's handshakes took 10 GB on the ports for peers

**Found by.** The review of hangs and unbounded work.

**How it showed.** 64 unfinished handshakes held 1,253 MiB, and a port allows 512.

**Cause.** `crypto/tls` takes a certificate of 256 KiB, which can be 20 MB once parsed, before the caller has proved its key.

**Fix.** Every TLS connection of a node's ports, called or calling, is a `gate.Conn`. It reads a few KiB for the handshake, and after that at most 20 KiB that yield no data. Wherever a key is pinned, in the Go client and the observer too, a certificate of over 1 KiB is refused, so none is kept.

**Cost.** Connections close without TLS's closing alert.

**Test.** `TestAStrangersHandshakesTakeLittleMemory`
