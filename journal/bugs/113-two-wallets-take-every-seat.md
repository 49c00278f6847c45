# 113. Two hostile wallets take all of a notary's seats for good, with no faulty notary's help

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestTwoWalletsCannotTakeAllOfANotarysSeatsForGood`

**Seen at ccfae1d** (unit test): "the honest wallet gets no committee with n0, which has 16 seats; willing: false"; 3 of 3 runs, 0.2 s; the control, with one wallet, passes.

**How it shows.** Each wallet puts eight committees to their members one at a time, so that none is finished. Then it asks for each again, of all at once, and gets eight seats. Running committees go on, but no new one can include that notary until its operator raises `max_committees`. The harm is a known one; only its price is lower than stated.

**Promise broken.** threat-model.md: "five wallets, or two with a faulty notary's help, can take all the seats". notary.md: a member signs only if it "has more seats free ... than that wallet has ever founded".

**Cause.** `seating.hasShare` (`seating.go`) returns true for any founding that this notary has signed before. Unfinished foundings take no seat, so all pass the first check, and none is checked again.

**A way to fix it.** Check the wallet's seats against the free ones at every signing, and exempt a repeat only from the limits on unfinished foundings. Tried in a rough trial (one line): this test and the package's pass. Foundings that are finished at the same moment may still overshoot a little.
