# Bug 296: holding back for priority brought down whole windows

**How it showed.** A million short trades of mixed priorities settled 48% of their value. The study's prototype had the same jam, and settled 46.8%.

**Cause.** When a search runs out of steps, its trade's rivals are put off. So are the trades that they paid for, and the rivals of those with priority, and so on. Of a set of 21,000, only 1,500 were left. Those that didn't wait were then refused.

**Fix.** Netting [chooses among them again](../netting.md#avalanches), and the day settles 87.0%. That narrows two promises about priority.

**Test.** `TestAnAvalancheIsTakenBackButForWhatTheUrgentTradeNeeds`, and the floors of `BenchmarkDay`.
