# Bug 128: a cancellation overtook its instruction in the gateway's inbox

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** A back office renamed 200 to 300 trades a second into the inbox, each followed by its cancellation. Four times in 36,000 messages the cancellation was taken first and rejected, and the trade stayed open.

**Cause.** The listing of a large folder takes several calls, in an order of the file system's. It can miss one file, and have another that came later.

**Fix.** The gateway lists the inbox twice, and takes the messages only as far as the listings agree.

**Cost.** One more listing in a turn that has messages.

**Rerun.** None of 36,000 messages was taken out of order, and none of 10,000 with 30,000 idle files in the inbox and a gateway that was killed. The tester found another way out of order: [bug 137](bug-137-a-hold-overtaken-by-the-other-side.md).

**Test.** `TestACancellationDoesNotOvertakeAnInstructionThatAListingHasMissed`
