# Bug 1216: a list of builds barred a relay that was away, without a word

`tidewater build` refuses an amendment that would bar a relay, but it skipped those that didn't answer. Among seven validators, one with a first build of its own was down during `build canaries`. It came back barred, and the operators had been told nothing.

The command now names such relays, and the builds that they need. It doesn't refuse, since one dead relay would then keep a bad build approved. The change itself can't stall the chain, since it needs a quorum's Ready.

`TestABadBuildIsStoppedAtTheCanariesAndAGoodOneGoesEverywhere` fails without that. [A model-run review](../review-of-early-closing.md) found it, before any release.
