# 825. After a lost disk, a later restore brings back an idle account's revoked grant or withdrawn key

- State: fixed
- Class: B
- Takes: an operator's act, after the wallet's disk was lost
- Found by: a tester of the fixes
- Tests: `TestARestoreRevivesNothing`

**How it showed.** The ledger is backed up, and a grant is revoked or a key withdrawn. The wallet loses its disk and serves on, but nobody uses that account's grants or keys. Then the ledger is restored, with the wallet's folder kept. The grant pays again, and the key is served.
In an account that was used, the same goes for a key whose ID had dropped off its list of 31 ([bug 824](824-withdrawn-key-left-off-the-list.md)).
The release before gave 401 and no key, since its empty disk had no grants or keys at all.

**Promise broken.** Even after a lost disk, no revoked token with consent works (P35).

**Cause.** An empty disk read an account from the ledger only when a request named it. Until then the ledger had the only record of the ending, and the restore took that. The fix of [bug 821](821-keys-and-grants-lost-with-the-disk.md) brought this.

**The fix.** The wallet keeps a register, in its account 0, of the accounts that have keys or grants with consent (`openpayments/register.go`).
After each start it reads those accounts' grants, and the IDs on all their lists of keys. It reads and writes the register in the background, so no request waits for it.

**What it costs.** Up to one slot for each such account. Each start reads the register, and a few more slots for each of its accounts, lists and key IDs, 16 accounts at a time.
After a lost disk the wallet takes back every grant with its payments, whether or not anybody asks. The release before ignores the register.

**What it does not cover.** A restore that comes before the reading has reached an account is [bug 642](642-ledger-and-disk-back-together.md): nothing has a trace of the ending then. That time can be shortened, but not removed.
The reading takes longer with the number of accounts, and with their grants, payments and key IDs ([bug 900](900-busy-account-holds-up-the-register.md)). Nothing shows when it is over. As first written, it needed an account 0 ([bug 892](892-no-account-zero.md)).
An account goes on the register just after its first key or grant, or just after an upgrade. If the disk is lost in between, it goes on when it is next used.
In any of these cases the provider can change its token, which ends every key and consent.

**The test** fails without the fix. It now lets the wallet serve for two seconds between the faults, and covers an ID that has dropped off its list.
The case with no time between them is a test of bug 642. On real processes, with three seconds between the faults, all 300 accounts' withdrawn keys came back without the fix, and none with it.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
