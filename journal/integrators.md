# What an integrator gets without our codec or a C compiler

**The problem.** Listings and streams gave only canonical bytes, so reading a trade meant writing our decoder. And importing the Go client meant cgo, because of BLS.

## Fields beside the bytes

| Option | |
|---|---|
| A protobuf message with a field for each term | Typed. But it is a third copy of the format, after Go and TypeScript, and there are some forty kinds. |
| A map of strings, from the code that writes a receipt's file | Untyped. But the names are those that a desk knows from its receipts, and a new kind needs nothing. |

We chose the map. `TestEveryTermOfEveryKindIsDescribed` changes each field of each kind, and fails if the terms change and the description doesn't.
The fields are sent unless a caller asks for bytes only, since whoever tries the API with curl should see them. The Go client asks, so the main job costs a relay what it did.

## BLS in pure Go

One core of a busy machine:

| | Hashing a message and checking the pairing | Decoding a key |
|---|---|---|
| gnark-crypto 0.22 | 1.1 ms | 43 µs |
| CIRCL 1.6 | 2.3 ms | 351 µs, since it always checks the subgroup |

A desk decodes 2,000 keys when it starts, so we chose gnark-crypto. A seal by 1,400 of 2,000 validators then takes 1.8 ms, and with blst 1.9 ms. We had expected pure Go to be several times slower;
on x86-64 the library has assembly of its own. It is not constant-time, so it only verifies: a validator's secret key exists only in a build with blst. With the tag `portable`, the tests sign
with blst and verify with gnark-crypto, so each library is a check on the other.

## OpenAPI

`make generate` writes `proto/openapi.json` with a small generator of our own, in `tools/`. The Go module proxy would not serve protoc-gen-connect-openapi, which we would have used.
