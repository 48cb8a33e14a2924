# Bug 603: TypeScript's feed omits settlements after `--refs-since`

**Found by.** An independent model-run test of the clients.

**How it showed.** A feed from height 1 ended normally, without a transfer that had settled in the blocks that were given up.

**Cause.** The fix of bug 422 guarded `export` and statements, but neither client.

**Fix.** `feed` and `outcomes` in TypeScript, and `Feed`, `History` and `Outcomes` in Go, refuse a start that may lie in those blocks. A caller that sees to the gap itself, as the gateway and statements do, sets `AllowGivenUp`.

**Cost.** On such a network a program must say where to start.

**Test.** "a feed does not pass over the history that a migration gave up" in `sdk/typescript/test/format1.test.ts`, and `TestAHistoryDoesNotPassOverWhatWasGivenUp`.
