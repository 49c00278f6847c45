# Letters to a lost key

**The problem.** An incoming payment's sender and memo are in a letter that only the wallet's key opens. A wallet that lost its key file could not show or return its earlier payments
([bug 2687](bugs/2687-senders-go-with-a-lost-key.md)), or count them in their bills ([2821](bugs/2821-a-lost-key-leaves-a-bill-unpaid.md)). After a restore it took them for transfers ([2820](bugs/2820-a-restore-and-a-new-key-credit-twice.md)).

**The decision.** The wallet leaves each of its keys in one of its rows, sealed under that key's row key. Only the key itself and the firm's identity can derive that, and `relay keygen --replace` already gives it to the successor.

| Option | Covers keys that exist today | Cost |
|---|---|---|
| **Seal each key in a row** (built) | Yes, from the first start of this release | 60 sealed bytes for each key |
| Seal the sender and memo in each payment's record | Only for later payments | More bytes for every payment. A thief of an old key could read them, and a restore loses them with the record. |
| Derive each key from the identity | No | A backup of `identities/` would derive a stolen key again. |
| Copy each key into `identities/` | Only after its next change | A backup of that folder lacks the later keys. |

The others were weighed by reading, and not built. We first put the keys in the keyring, where [the release before erased them](bugs/2855-the-last-release-erases-sealed-keys.md).

**Recovered keys only read settled escrows.** If one opened a held escrow, the wallet would find that it cannot sign for it, and hand it back, though its predecessor may have accepted it.

**It is not always there.** A thief of the file can spoil the copy, a restore can lose it, and a wallet with no other rows writes none. So the fixes of 2820 and 2821 do not rest on it.
