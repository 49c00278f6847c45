# 1327. Wallets go on using a committee that is wound up

- State: fixed
- Class: E
- Takes: a winding up, with no change of a key after it
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestWalletsAreToldThatACommitteeIsWoundUp`, `TestAWalletLeavesACommitteeThatMoreThanFMembersSayHasEnded`

**How it shows.** Its members show its charter until that ends, which is up to about two hours. Payments under it hold their money until their deadlines, and then abort. The guide tells operators to change a key at once.

**Cause.** Nothing tells a wallet that a committee has ended. To hide the charter is not enough: wallets keep those that they have seen, and a wiped member finds its seat from it.

**The fix.** `Charters` lists the committees that have ended. A wallet leaves one of which more than f members say so, and asks for the same members with a later `founded`, which they now accept.
