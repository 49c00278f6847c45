# 242. The reply to a repeated command can come before the change that the first caused

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a developer of the ledger
- Tests: `TestTheReplyToARepeatFollowsTheFirstCommandsChange`, `TestNothingConfirmedIsLost`

**How it showed.** `TestNothingConfirmedIsLost` failed about one seed in 400, with "its change came first: false". The protocol says that a command's reply follows its change. Nothing was lost, and the reply itself had the escrow.

**Cause.** A caller's own changes go ahead of its stream's backlog. But a command from an earlier link is no longer that caller's, so if it was applied after the new stream was live, its change waited in the backlog. The repeat changed nothing, and was answered at once.

**The fix.** When a command finds its slot filled, and that change may still be in the backlog, the leader sends it ahead of the reply. The client already drops a change that comes twice.

**What it costs.** Such an escrow may be sent twice. Speed was not measured.

**The tests.** The first is deterministic. Without the fix: "it is the reply to a repeat: true; its change came first: false". At 109ed06 seed 173 of the second failed, and passed with this fix alone. With the fixes for bugs 66, 92, 93 and 235 too, 2,000 seeds pass.
