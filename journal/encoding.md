# Peers' messages are not protobuf

**The question.** The desks' API is protobuf. What is signed or hashed can't be, because it needs exactly one spelling. The rest of what peers
send each other (inventories, requests, sync messages, catching up) is unsigned, and could use protobuf instead of our own `wire` package.

**Measured** by decoding a number and a list of digests, which is the shape of most such messages. Protobuf is `google.golang.org/protobuf`
with generated code. One core of a busy machine, two runs each; the ranges were within 12%.

| | protobuf | `wire` |
|---|---|---|
| 1 digest | 0.24 µs, 3 allocations, 38 bytes on the link | 0.07 µs, 1 allocation, 37 bytes |
| 100 digests | 7.1 µs, 109 allocations, 3,404 bytes | 3.1 µs, 7 allocations, 3,205 bytes |
| A hostile 256 KiB, listing 131,072 empty entries | **11 ms and 16 MB** | 0.0003 ms and 96 bytes |

**We kept `wire`, on all three channels.** The first two rows don't matter: receiving a packet costs more than either. The third does. Protobuf has no way to
bound a list, so it builds the whole message before we can refuse it, and any of 2,000 validators may send one to the loop that carries a relay's votes.
`wire` checks each count against its limit before it allocates.

Walking each message first with `protowire` to count its fields would close that, but it is a decoder written by hand again. And most messages wrap something that
is signed or hashed, so a reader would have two encodings to learn instead of one.

**The price.** A field can't be added without a new protocol version, and nobody gets a decoder in another language for free. Each decoder has a fuzz target.
