# 5021. A notary that is far behind, or nearly out of disk, drops timely acceptances

- State: open
- Class: B
- Takes: a committee whose small disks reach their floor under load, or a member that lags by 196,608 of one wallet's payments
- Found by: a review of the fix for G2
- Tests: `TestAcceptancesThatWereConfirmedBeforeARationAreKept`, `TestAMemberThatIsFarBehindTheLogDropsNoAcceptance`

**How it shows.** This is what [bug 5020](5020-notaries-drop-timely-acceptances.md) has left. Neither case has been seen on the real programs.

- **A small disk.** A wallet confirms acceptances with no ration until it is told of one. Those that are on their way can be more than the members keep for them. In the first test the ration is 1,024, and 2,048 of 3,072 acceptances that reached every notary in time are not executed, against promise 4.
- **A member that is far behind.** The others' verdicts let the wallet accept more, and only its own log frees the member's room. In the second test it drops 8,192. The other three still decide those, so a refund also takes a faulty member and a slow log. The test does not go that far.

Offers that are on their way when a wallet fills are also locked all the same, and only 40,960 of those can be accepted at a time. Their receivers are told `unavailable`, which is true.

**Cause.** What a wallet may confirm follows from what it has last heard, and a member's room from the member's own state.

**The fix to try.** Have members announce a ration before they hold wallets to it, by the time that `MaxAccepted` takes to drain, and refuse a disk whose floor is too small for that. Let a member free a place when it sees the others' seal.

**Why it was missed.** The simulator and `lab/check` keep far fewer payments open, and the simulator fills no disk.
