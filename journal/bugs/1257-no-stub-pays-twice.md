# 1257. A key pays twice if no stub of its lost payment can be read

- State: open
- Class: A
- Takes: a restore of the sender's ledger, and payments from before the upgrade, lost key files or a very long order
- Found by: the attack on eras
- Tests: `TestAKeyWhoseLostPaymentHasNoStubDoesNotPayAgain`

**How it shows.** The sender's ledger loses a payment that has hops left. Its first connector lists a break, the ledger opens, and a repeat of the key pays the receiver again. The sender is charged once, and the first connector is owed the other. There are three ways to it:

- The payment was made before the upgrade to format 4. This was seen on real processes, with a backup that 701b10d5 wrote, and the changelog warns of it.
- Every connector on its route has lost its key file. The test does this.
- Its stub was over 900 bytes, and was left out. By reading, that takes a key and a memo near their limits, with long names or six hops.

**Cause.** Only a stub names the key. The break is on the list, but nothing ties it to the repeat.

**Ways round it.** Before customers are let in again, match each `untraced` or `unpaid` break with your own records by its payment ID. Take a new backup straight after the upgrade.

**A way to fix it,** not built. For a long order, leave the memo out of the stub and keep its digest, which would give a `paid` with no receipt. Where a break names the lost escrow, the ledger could hold back the key that has that slot, but a liar could then hold up any key that it can guess.
