# 2560. A restored ledger's horizon can pass a lost hop while another restored ledger is still reconciling

- State: fixed
- Class: A
- Takes: two restores, from a backup that is older than the ledger's horizon
- Found by: `relay-lab sim --horizon --restore`, in seed 122 at 4ac16274
- Tests: `TestALostHopIsPutBackOnceThoughTheHorizonHasPassedIt`, `TestTwoRestoresPutEveryHopBackThoughTheHorizonIsShort`

**How it showed.** A confirmed payment's last hop was refused as `too_old` when its connector put it back. The operator had to pay the receiver, and collect that from the connector.

**Cause.** A restored ledger keeps its floor still only until its own connectors have finished. Here the last one had, since it had not yet been paid again on the ledger before.

**The fix.** The leader looks for such a slot in its archive, as it does for a late `Void`. If the hop has surely not executed, the log has its word for that, and the book takes the hop.
We rejected keeping the floor still for a fixed time, since a blocked break on the other ledger can wait for any time.

**Cost.** It needs format 4.2, and the volumes of that time.
