# Bug 910: a restart that nobody had confirmed could prove a receipt

**How it showed.** A model-run review made a restart whose base had results of its own choice, after a true block. `verify` and both verifiers passed a receipt under those results, though no validator had signed them and nobody had confirmed the restart. So the operators' keys alone could mislead an auditor, who may take `handovers.json` from anyone.

**The cause.** Confirmation was asked for by the epoch of the proof's first block. A restart also vouches for its base, and its table can seal an old block.

**The fix.** A proof now rests on the latest epoch of any of its headers, and on any restart that vouches for one of its certificates. The console names that restart too.

`TestSharedRestarts`, whose cases the TypeScript client runs too.
