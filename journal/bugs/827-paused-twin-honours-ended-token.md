# 827. A paused wallet that wakes still honours a token without consent that its twin has ended

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAPausedWalletHonoursNothingThatItsTwinEnded`

**How it showed.** A wallet is paused, and a copy of it is started. The copy confirms the revocation of a token without consent. The first wakes, and that token works there, given its client's key.
It cannot spend: a token with consent gets 401.

**Promise broken.** Confirmed data is not lost (P14). This is what the fix of [bug 822](822-token-without-consent-comes-back.md) left.

**Cause.** A wallet compared its serial number with the ledger's only when it started. If the woken wallet ended another token first, its number passed the ledger's, and a restart no longer helped.

**The fix.** Each use of such a token reads the ledger's next slot for serial numbers, once the signature is verified (`checkEndings` in `openpayments/endings.go`).
A slot names the process that wrote it, since a failed write can leave two copies with the same number. A wallet that finds a new number of another process's drops its grants without consent, as an old disk does. It looks before it writes a number too.

**What it costs.** Every request with such a token takes a read of the ledger, and so fails while the ledger is down, as those with consent do.
With 100 ms each way, making a bill took 0.6 s instead of 0.4 s, and listing bills 0.4 s instead of none.
The woken wallet's other tokens without consent get 401 too, even those that it gave out after waking and before it noticed. Two copies that both stay in use keep ending each other's.

**What it does not cover.** A wallet with no anchor has only its disk's word (bugs [892](892-no-account-zero.md) and [898](898-no-anchor-yet.md)).
By reading, so has one whose last write of a number failed, whose copy was made from a disk older than that write, and which is restarted before it meets any such token. At a start only the numbers are compared.
A key that the copy withdrew is [bug 828](828-paused-twin-honours-withdrawn-key.md).

**The tests.** The first fails without the fix. The others call code that the fix added.
On real processes the woken wallet answered 200 without the fix and 401 with it. A good token was never refused in 2,296 answers, while six clients rotated theirs and the wallet or the ledger was killed twelve times.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
