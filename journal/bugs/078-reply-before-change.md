# 78. A caller whose stream is behind gets the reply to a Prepare before it has been shown the escrow

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAReplyFollowsItsChangeThoughTheEscrowSettlesWhileTheStreamIsBehind`

**Seen at ccfae1d** (unit test): "86 of 100 replies came before any change to their escrows"; 1 of 1 runs failed (deterministic); 0.4 s.

**How it shows.** A caller prepares escrows while its stream is catching up, and they expire before it has read them. It is then told that they succeeded, with no body, having seen nothing of them. Their changes come later. No harm to a wallet or a connector was shown.

**Promise broken.** protocol.md: "A command's `Reply` comes after its commit, and after the `Changes` that it caused".

**Cause.** `drainBacklogs` (backlog.go) drops a change whose escrow has changed again, yet `pop` counts it off `backlog.own`. The later change is not marked `own`, since it came after the stream reached the present. So `catchingUp` turns false and `flush` lets the replies go. By the same test the stream is called live before it has shown all the watcher's own escrows.

**A way to fix it.** When an `own` change is dropped, show the escrow as it is now, and drop the later change instead. The first half was tried: this test and internal/ledger's own pass. Without the second half the settled escrow is shown twice, which callers may not expect.
