# A cosigner signs under its own ref

**The problem.** A buyer cosigned a draft, voided its ref from another machine, got status 0, and the draft then settled ([bug 556](bugs/bug-556-cosigners-void.md)). A cosignature had no name that its signer owned.
Retractions, a file of what this machine had signed, a search of 65,536 outcomes and a flag `--sender` were all tried. Each guessed at which draft was meant.

**The decision.** From protocol version 4 a cosigner signs a ref of its own, with its own `checked`. The ledger uses all of an instruction's refs or none. Refs already have a memory that lasts for ever, so `VOID` needed no change.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the ref goes | In the signer's part of the body | In the terms: the sender would have to know it before it signs, and a second cosignature would be another instruction |
| Does the ledger use the ref, or only check it? | It uses it | If it only checked, `void` would succeed for a trade that is open or has settled |
| How a history shows the use | The same leaf, with a key in the cosigner's entry too | A leaf of its own: every export and gateway would have had to skip it |
| Operators, who were no party to what they signed | A cosigner with a ref is a party | Otherwise its history would prove a used ref unused, once the ledger had forgotten it |
| A default for `cosign --ref` | None | The draft's ref would break no script, but would let the sender use up any ref of the cosigner's, and raise the floor of its series |
| How a node finds such refs in a block | Such a body ends in 0x80, which no other can | Parsing every body once more, for the histories and again for the index |

**Cosignatures without a ref** stay, since a desk that holds both keys signs thousands of trades with two signatures. The ledger can't see who held the keys. It can see that both gave the same time, which the clients do and `cosign` never did.
That alone would not end older drafts, since a sender can sign again with the cosigner's time. So such a cosignature also counts for only a day, which is the clients' default expiry, and `void` fails until a day after the upgrade.
We did not sign them under another domain: a client would then have to know the version before it signs, and all that was on its way at the upgrade would be lost.

**What is left.** On a network that was founded in version 4, a program that signs with no time and no ref still makes a cosignature that lasts until its expiry, if the sender gives no time either. Nothing claims to withdraw it. On an upgraded network [it doesn't count](bugs/bug-895-an-undated-cosignature-outlived-the-upgrade.md).
Whoever signs together with the sender [voids the sender's ref](joint-signatures.md).

**Cost.** The usual body has the same bytes as before. In three alternate runs without AVX-512 on a shared Xeon, checking an envelope of 1,000 trades took 1.22 to 1.33 ms before and 1.14 to 1.24 after, and sealing it 1.60 to 1.70 and 1.68 to 1.83. Executing them was not timed.
`cosign` reserves its ref, which takes a block, or warns after 5 s if it is offline.
