# 2915. A vouch lets a moved majority serve, and their old machines can make a second ledger

- State: fixed
- Class: A
- Takes: one replica that is gone, the others' disks moved from machines that only hang, and a vouch
- Found by: an independent trial
- Tests: `TestAVouchAloneDoesNotLetAMovedMajorityServe`

**How it showed.** One of three replicas was killed, and the other two were paused. Their latest disks were started in other folders, where they asked only for `--vouch`. All that the guide and the flag's help require of that word was true. They then confirmed a deposit.
The old processes were resumed, and the wallet could reach only those. They confirmed a payment, and gave a balance without the deposit. With the third replica up, the moved ones wait for `--old-machines-off`, as [promised](../../docs/ledger.md#a-process-that-was-only-frozen).

**Cause.** `concludeVouched` calls `allowMoves` without asking `rivals`, and `silence` asks for the vouch before any move is looked at. Only [the journal](../bound-disks.md#vouches-and-pauses) says that a vouch is also the word that no other process is left.

**The fix.** A vouched start looks for moves as any other does. If it finds one that nobody has allowed, it waits and asks for both flags, which can now [be given together](2920-a-lone-replica-needs-two-words.md).

**Cost.** One more restart for an operator who gave only the vouch.
