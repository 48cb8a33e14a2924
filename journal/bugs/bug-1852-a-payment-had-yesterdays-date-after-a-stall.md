# Bug 1852: after a stall over the change of day, a payment had the day before as its date

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A trade locked, and the chain stalled until the next day before its `START_PAYMENT` was final. The `pacs.009` then left with the old date, which a payment system rejects.

**Cause.** The agent dates and stages a message before it starts the payment, and never looked at the date again.

**Fix.** If the start's receipt is of a later day, it stages the message anew before it logs the order.

**Test.** `TestAStartThatOutlastsItsDayIsPaidOnTheNext`.
