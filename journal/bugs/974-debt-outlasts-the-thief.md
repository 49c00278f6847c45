# 974. Forgeries that a thief left at the notaries slow a wallet's payments for minutes after its key is revoked

- State: fixed
- Class: E
- Takes: a stolen key
- Found by: a tester of the fix of bug 960
- Tests: `TestAWalletIsSoonItselfAgainAfterAThiefHasGone`

**How it shows.** A thief with a wallet's key submits 5,000 answers with false consents in a second, and goes. The key is revoked. Payments to that wallet's customers then took a median of 0.1 to 0.3 s, and up to 1.0 s, still after three minutes.
With no forgeries they took 12 ms. Before the fix of [bug 960](960-vouched-forgeries.md), and in the last release, they took some 20 ms for 20 s.
None was refunded, even when the debt outlasted its deadline.

**Promise broken.** The fix of bug 960 says that a wallet that was broken into is soon itself again, and that its new payments wait for up to 1.3 s. Each does, but for minutes on end. The numbered promises assume that keys stay secret.

**Cause.** The debt is bounded, but up to 32,768 checks still wait under the wallet's name, and a revocation does not drop them. Whenever the debt is paid some more are checked, at 200 a second, and the wallet is in debt again.

**The fix.** An answer that has waited 2 s is moved to its caller's bulk lane. A forgery from that lane is now charged to a second debt, which holds back that lane alone.
The thief's forgeries are still checked slowly, but the wallet's new answers no longer wait for them. To charge nothing for old forgeries would let a forger fill its queue, wait, and have it all checked at once.

On real processes, in one run of the case above, the median was 13 ms in the first ten seconds and 5 ms in the next twenty. The longest payment took 132 ms.

**What it costs.** A forger that times its answers to use both debts may get two jobs a second in place of one. One that sends steadily gains nothing: on a simulated clock each member checked 14,379 signatures in ten seconds, with the fix and without it.
In the attack of bug 960, other customers' payments took a median of 91 and 114 ms with this fix, and 91 ms without it.

**What is left.** A revocation still does not drop the forgeries. A genuine answer that has itself waited 2 s goes behind them, until its payment is asked about.
