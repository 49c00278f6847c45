# 6292. Some 270 addresses can take all the room for Open Payments clients

- State: open
- Class: C
- Takes: a stranger with many addresses
- Found by: a review (K29)
- Tests: `TestSomeHundredsOfAddressesCannotTakeEveryStrangersRoom`

**How it shows.** Each address makes as many grants and unpaid incoming payments as it may. In the test, which has the room alone, a newcomer finds none after 269 addresses. It is then told `busy` until their records perish.

**Cause.** Each address may take a part of what is left, and then a little of a reserve. Nothing is taken back to make room for a newcomer.

**The fix to try.** When the room is full, drop the oldest record of whoever holds most. That ends a record which was confirmed, so it needs a shorter promised life for those. Meanwhile, put a proxy in front that limits each address.
