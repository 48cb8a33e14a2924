# Bug 755: a gateway with folders on two volumes settled trades, and could not reply

**Found by** a model-run study.

**Cause.** Each step of a message is a rename between two folders, which fails across volumes. The first such rename came after the instruction was sent.

**Fix.** The gateway tries each of its three moves as it starts, with a name that no file has, and refuses to start if Linux says that they cross mounts. Other systems may not say so. We first moved a real, empty file, but the test of power cuts showed that it could be left in the outbox. Copying across volumes would have given up the renames on which its safety after a power cut rests.

**Test.** `TestAGatewayWhoseFoldersAreOnTwoVolumesDoesNotStart`.
