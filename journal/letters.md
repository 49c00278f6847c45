# A letter that opens twice

**Problem.** A connector keeps no record of where it forwarded an escrow. After a restart it reads that from the escrow's letter.
AES-GCM does not commit to its key, so a wallet whose key was about to be replaced could write one letter that said "pay on B" under
the old key and "pay on A" under the new. The restarted connector voided a slot on A, and handed back its incoming escrow while its
outgoing one on B could still be claimed.

**Decision.** There are two fixes, and each is enough against this attack. A letter now begins with a SHA-256 commitment to its key and
content, which the reader checks. And a claim no longer rests on the letter: a starting connector looks for an old escrow's outgoing slot
on every ledger that it has ever used, and takes the signature of any outgoing escrow that it cannot place to all of them.

| `TestALetterThatOpensUnderTwoKeys`, with | Result |
|---|---|
| both fixes | Refused as `bad_letter`, and never forwarded |
| the commitment unchecked | Forwarded. After the restart the connector waits for B's answer, and hands nothing back. |
| that, and no search of the other ledgers | **It hands back 20,201 while its 20,000 can still be claimed.** |

## The rest of the class

`TestAForwardedEscrowIsClaimedWhateverChangedMeanwhile` restarts a connector, and a standby, after each of eleven changes, with the outgoing
escrow executing before or after. The old code failed 22 of its 42 cases. Most need no attacker: removing a pair from a stopped
connector, or from a running standby, was enough to lose the payments under way. So both now remember each ledger that they have used,
in an empty file. Only removing a ledger's pairs and losing the disk together can still hide a claim.

The attack also works backwards. A wallet seals a letter with its *next* key. The connector cannot open it and hands the escrow back,
restarts with the new directory before the ledger has that command, opens the letter and pays out. No commitment helps, since the letter
opens under one key only. The connector now first voids the onward slot on the *incoming* ledger, and a starting connector that finds
any such slot filled does not forward.

In the wallet no money was at stake, and two things were wrong. The sender judged whether a route had been garbled by writing its letters
again with the present keys, so a payee could frame an honest connector by changing its key. And a receiver was never told the outcome
of an offer whose origin had changed its key.

## Options

None of these was timed; they were judged by counting.

- **Check the old 12-byte nonce,** which was already a keyed hash of the content. It costs no bytes, but the writer knows both keys, and a
  collision on 96 bits takes only 2^48 tries. The full hash costs 20 bytes a letter, and one more SHA-256 to open it.
- **Look on every ledger of the directory,** and need no file. On Meridian, 300 connectors would each link to 120 replicas.
- **Never hand back an unreadable letter.** It is as safe as voiding a slot, but the sender would wait for the expiry where it now tries again at once.
- **Hand back when another ledger shows the outgoing escrow refunded.** The old code did. But then a third ledger's lie costs money on
  two honest ones, so such an escrow is left to expire.

The price is that an escrow which arrived while the connector was down is forwarded only when all its ledgers have answered a read.
