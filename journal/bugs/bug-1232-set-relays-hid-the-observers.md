# Bug 1232: `set-relays` said that only relays would read, beside observers

The founders are warned if they approve relays and allow observers. Operators who approved relays later signed "let only these validators be relays, and read every instruction", though any member could still read all by an observer.

The amendment's words now say so. `TestOnlyApprovedValidatorsEverHoldAnInstruction` checks it. The bug was in no release.
