# Bug 265: a listener's sockets ignored their options

Go listens with Multipath TCP where the kernel has it, and such a socket lacks `TCP_USER_TIMEOUT`. We ignored that error, since some sandboxes lack the option too. So the accepting end of a remote link never gave up on a dead peer,
and `TestBothEndsOfARemoteLinkGiveUpOnDataThatIsNeverAcknowledged` failed 300 times of 300 on such a kernel. Listeners now ask for plain TCP.
