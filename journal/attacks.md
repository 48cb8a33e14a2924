# Attacks on the wait

`tidelab sim attacks` gives 30% of stake to an adversary that knows everything public.
[strategies.go](../internal/lab/sim/strategies.go) lists what it tries.
