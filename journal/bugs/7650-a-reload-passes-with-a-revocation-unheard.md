# 7650. After a theft, `relay admin reload` exits 0 though the revocation has reached nobody

- State: open
- Class: C
- Takes: a stolen key, and a wallet that is not running, as when the thief's twin has deposed it
- Found by: an independent trial
- Tests: `TestAReloadDoesNotPassWhileARevocationHasReachedNobody`

**How it shows.** A thief's twin deposes a wallet, which exits. Its operator changes the key by [the guide](../../docs/guides/keys.md#after-a-theft), and the reload prints "not running" and exits 0. The thief goes on paying. The trial saw that twice, and its records are not at hand.
The test kills the wallet in place of a twin, and gets the same answer. The guide's next command, `relay admin wait`, does wait in vain, but says nothing of the revocation.

**Cause.** Only a running node spreads an entry. A reload counts a node that is not running as done, since it will read its files when it starts.

**The fix to try.** Fail the reload if the directory's file revokes a key that the stopped node's memory still has as good, and say what to do. Meanwhile, start the wallet with its new key, or have any other firm add the entry and reload.
