# Slow, and not stopped: the admission window, and timeouts on a crowded machine

## Timeouts that made work

With the window in place, 200 validators of equal stake on 8 cores still settled only 33,000 of 180,000 rows. The validators, which touch no transfer, took 60% of the cores.
