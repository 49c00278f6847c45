# 2560. A restored ledger's horizon can pass a lost hop while another restored ledger is still reconciling

- State: open
- Class: A
- Takes: two restores, from a backup that is older than the ledger's horizon
- Found by: `relay-lab sim --horizon --restore`, in seed 122 at 4ac16274
- Tests: `TestTwoRestoresPutEveryHopBackThoughTheHorizonIsShort`

**How it shows.** A confirmed payment's last hop is refused as `too_old` when its connector puts it back. The sender's wallet lists it as `undelivered`, so the operator pays the receiver, and must collect that from the connector.

**Cause.** A restored ledger keeps its floor still only until its own connectors have finished. Here the last one had, since it had not yet been paid again on the ledger before.

**A way to fix it,** not tried. The floor could stay still for a fixed time after every restore, or a connector could put off finishing while another of its ledgers is reconciling.
