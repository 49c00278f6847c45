# 4. One cut link between an idle connector and a ledger's leader costs the connector a universal payment

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestOneCutLinkDoesNotRobAnIdleConnector`

**Seen at ccfae1d** (real nodes in one process): "the connector paid the receiver 2000, and was itself paid only 1002"; 2 of 2 runs failed; 16 s.

**How it shows.** Two receivers accept 100 ms apart. Between them, packets start to be dropped between the connector and the outgoing ledger's leader. The connector does not hear that the second escrow executed, and its incoming one expires. Nothing is loaded, and both followers could relay. With 600 ms between the two, it is paid.

**Promise broken.** promises.md 2. ledger.md: whoever cannot reach the leader "goes round by a follower within about a second".

**Cause.** In node/path.go, a message sent within 400 ms of the last ping gets its own ping only after `pingAlone`, 1 s. The watchdog (link/silence.go) ends the silent link first. On `Down`, `path.hear` clears `unproven` and sets `moot`, so the leader never searches. The connector only listens, so it notices nothing. The simulator's links have no watchdog, so no seed shows this.

**A way to fix it.** A link that ends with anything unproven starts a search. Tried: paid 1.9 s after the cut. Dead peers are then sought too, and the story `connector-restarts` changes: a killed connector's last `Prepare` is lost. Give the simulator the watchdog as well.
