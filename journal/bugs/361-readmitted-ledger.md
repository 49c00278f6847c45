# 361. A ledger that is expelled and admitted again is never heard by its wallet or connectors, and a connector loses a payment

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestWhatWasSentToAPeerWithNoAddressIsReportedLostWhenItHasOne`

**How it showed.** A ledger was removed from the directory by mistake, and added again a second later. Its wallet and its connector were still unready after 80 s, and logged nothing. A universal payment of 50,000 was accepted after the readmission. The connector paid it and could not claim. It showed in 2 runs of 2 on real processes.

**Cause.** A client greets a replica again at each `Down`. An expelled ledger's replicas are listed with no address, and `Mesh.connect` drops what is sent to such a peer without a `Down`, so the greetings ended for good.

**The fix.** When a directory gives a peer an address again, the mesh reports a `Down` for it. That is its contract, since messages were lost, and every core already answers it by asking again.

**What it costs.** Nothing.

**The tests.** The test failed without the fix, and passes with it. In one rerun of the case on real processes everybody was ready, and the connector was whole.
