# 69. A busy leader with rounds of 130 ms misses its heartbeats, and is deposed again and again with no fault

- State: open
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestALeaderWhoseRoundsAreShorterThanAHeartbeatIsNotDeposed`

**Seen at ccfae1d** (real nodes in one process): "with rounds of 130 ms and no fault, the ledger went through 10 terms in 15 s"; 2 of 2 runs, 33 s. The control, with rounds as long and nothing waiting, passes.

**How it shows.** A leader always has input and work waiting, but makes no entry and raises no barrier. Its followers hear nothing for 700 ms, and replace it. In the `blackout` bench a hub's leader had two ticks in 7 s. Entries and barriers stood in for most heartbeats there, so this is not shown to have caused its elections.

**Promise broken.** ledger.md: "Heartbeats come every 200 ms."

**Cause.** `Shell.Run` (shell.go) takes a tick only if its `select` picks that case, which it does at random among all that are ready. `gather` drains every other source. So a busy node gets a tick in one round of three to five, and a heartbeat needs two. Idle followers count every tick.

**A way to fix it.** Poll `ticks` in every round. Tried in a rough trial (five lines): this test and the packages' own pass. A busy follower or notary then counts time faster than today, so run the overload benches again. Rounds of over 350 ms still miss the 700.
