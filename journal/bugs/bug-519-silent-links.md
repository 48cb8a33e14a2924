# Bug 519: silent links are not dialled again

**Found by** an independent model-run check of the promises.

**How it shows.** A link that goes silent without breaking is not dialled again soon. The chain stalled for 17 s behind a firewall that forgot its connections, and for over 130 s behind a proxy.

No fix has been tried, and no test shows it.
