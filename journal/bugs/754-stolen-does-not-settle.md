# 754. `keys change --stolen` does not settle a dispute that only another node remembers

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARevocationSettlesADisputeThatOnlyAnotherNodeShows`

**How it showed.** A ledger's operator is replaced from the main copy of the offline folder, and a replica hears of it. It is replaced again from a backup, whose file of the directory the firm goes on with.
`relay keys sign --config`, given that replica, refuses and names the operator. `relay keys change --stolen` for the operator then succeeds with no warning, but does not revoke the first successor's key, and `relay keys sign` refuses as before.
It showed with the real commands and a real replica. 7ff0a5e trusted the clocks, and signed at once with the right successor. A replica that has not heard the other entry is in the same position as the operator.
If the node's own files list the other branch's key and show no dispute, `--stolen` is refused instead.

**The way out** is `relay keygen --replace` for the node, with the `--config` that showed the dispute. The guide says so.

**Promise broken.** guides/keys.md: "If you still have its machine, run `relay keys change --stolen` for it".

**Cause.** `relay keys change` reads only its own node's files, and an operator's folder remembers nothing. A command that is refused writes no `NAME.disputed`, so the next does not know of the dispute.

**What was tried.** `Safe.Sign` wrote that note when it refused, too. That passed the test. But one refused command, run while a mistaken file of the directory was in place, then had routine changes refused after the right file was put back.
That is the kind of harm for which the fix of bug 713 was undone ([bug 752](752-given-up-entry-takes-over.md)), so it was not kept.

**The fix.** `relay keys change` takes the `--config` of another node, as the refusal had always told the operator to give. The test now gives it.
Without it no command could know of the first successor's key, and only the clocks would say that it is the older. That remainder is [bug 2544](2544-stolen-needs-other-nodes-settings.md).
