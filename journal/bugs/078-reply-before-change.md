# 78. A caller whose stream is behind gets the reply to a Prepare before it has been shown the escrow

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAReplyFollowsItsChangeThoughTheEscrowSettlesWhileTheStreamIsBehind`

**Seen at ccfae1d** (unit test): "86 of 100 replies came before any change to their escrows"; 1 of 1 runs failed (deterministic); 0.4 s.

**How it showed.** A caller prepares escrows while its stream is catching up, and they expire before it has read them. It is then told that they succeeded, with no body, having seen nothing of them. Their changes come later. No harm to a wallet or a connector was shown.

**Promise broken.** protocol.md: "A command's `Reply` comes after its commit, and after the `Changes` that it caused".

**Cause.** `drainBacklogs` (backlog.go) drops a change whose escrow has changed again, yet `pop` counts it off `backlog.own`. The later change is not marked `own`, since it came after the stream reached the present. So `catchingUp` turns false and `flush` lets the replies go. By the same test the stream is called live before it has shown all the watcher's own escrows.

**The fix.** The backlog remembers which of the watcher's own held escrows it has yet to show (`backlog.unseen`). If one settles before its turn,
that later change is marked as `own` in its place. So the replies, and the stream's going live, wait for it, and no escrow is shown twice.

**What it costs.** One entry in a map for each such escrow, while a stream is catching up.

**The tests.** The test failed as above, and passes. So does seed 65 of `TestNothingConfirmedIsLost`, which the usual run does not reach.
Its seed 73 still trips the same check, in another way: the reply is to a repeat, and overtakes the change that the first copy caused. Such a reply carries the escrow itself, so its caller is not misled.
