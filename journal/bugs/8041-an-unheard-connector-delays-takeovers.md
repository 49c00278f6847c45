# 8041. One connector that no wallet has heard from makes every wallet's takeover miss 2 s

- State: fixed
- Class: E
- Takes: a listed connector that has not run since the wallets started
- Found by: an independent trial
- Tests: `TestAConnectorThatNobodyHasHeardFromDoesNotDelayAWalletsTakeover`

**How it showed.** The active wallet was killed, and its partner was ready after 2.03 to 2.08 s, where it takes 0.07 s with no such connector.

**Cause.** A starting wallet serves once it has every firm's listing, or after 2 s. That suits a network that is starting, in which the missing firms are about to speak. A successor waited in the same way.

**The fix.** A wallet that takes over from another node waits 0.6 s. It waits longer, up to the 2 s, only while it has a link with a source of hearsay and none has finished telling what it knows.
The trial's takeovers now take 0.63 to 0.66 s.
We turned down taking the first source's word at once, since that wallet may have just taken over too, and know nothing.

**Cost.** A successor that has reached no other wallet in 0.6 s serves with the prices that it has. As before, an auto payment does not fall back while a connector's prices are awaited, and the sweep for payments with no record waits the whole time, since it needs a directory that is up to date.
