# 8061. A wallet that is short of CPU refuses about half of a light demand for a destination that keeps stopping

- State: open
- Class: E
- Family: overload
- Takes: a wallet that is far short of CPU, and a receiver's wallet that stops for 2 s at a time
- Found by: an independent trial
- Tests: `TestAStutteringDestinationsLightDemandIsTakenOnAWalletThatIsShortOfCPU`

**How it shows.** A starved wallet was ordered 20 payments a second to a ledger whose wallet ran for 0.1 s in every 2.3. Of 400 it paid 169 and 220, and refused most of the rest as `busy`. A version from just before wallets looked for jams paid 276, and an earlier one 386. A noisier run did not show it. Payments to a sound ledger were all made. No release has this.
In the test, which has the gate alone, 275 of 414 are refused. None is with ample CPU, or if `Jammed` is always false.

**Cause.** One lane has nearly all the wallet's payments, so its late arrivals and its silences pass for a jam. `Admit` then refuses whatever would have to wait, though the demand is light, and fewer payments would be no quicker.
The change that [8060](8060-a-hung-destination-jams-a-starved-wallet.md) proposes is not enough: with it the test still has 223 refused.

**The fix to try.** Find a jam only when several lanes are late, since one lane's credits already hold that lane back. We have not tried it.
