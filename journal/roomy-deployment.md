# The roomy deployment, and the four disasters

## The question

Short blocks fall back towards 2 s on the standard deployment, and the four disasters have only been played on 100 validators. One machine can't hold 2,000 validators with a ledger node on each pair of cores, and the simulator's costs are only estimates. So: with 250 machines, does a receipt come in 2 s through a drop of 30%, and which step takes the time? And what breaks when 600 validators are removed, given new keys or restarted at once?
