# Rationing by the relay that sent a batch

*A design, of which nothing is built yet.* Floods and censors have one root: a batch costs its sender nothing, and is rationed by what it claims to hold. Each relay should have a share of the others' work by its stake, whatever its batches hold.

## Slow heights

A slow height must make no more candidates, and no more copies of batches, than a quick one.
