# 974. Forgeries that a thief left at the notaries slow a wallet's payments for minutes after its key is revoked

- State: open
- Class: E
- Takes: a stolen key
- Found by: a tester of the fix of bug 960
- Tests: `TestAWalletIsSoonItselfAgainAfterAThiefHasGone`

**How it shows.** A thief with a wallet's key submits 5,000 answers with false consents in a second, and goes. The key is revoked. Payments to that wallet's customers then took a median of 0.1 to 0.3 s, and up to 1.0 s, still after three minutes.
With no forgeries they took 12 ms. Before the fix of [bug 960](960-vouched-forgeries.md), and in the last release, they took some 20 ms for 20 s.
None was refunded, even when the debt outlasted its deadline.

**Promise broken.** The fix of bug 960 says that a wallet that was broken into is soon itself again, and that its new payments wait for up to 1.3 s. Each does, but for minutes on end. The numbered promises assume that keys stay secret.

**Cause.** The debt is bounded, but up to 32,768 checks still wait under the wallet's name, and a revocation does not drop them. Whenever the debt is paid some more are checked, at 200 a second, and the wallet is in debt again.
