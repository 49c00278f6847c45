# 2314. A notary with a new disk never becomes ready, and no member may stop

- State: open
- Class: D
- Takes: a lost disk after a winding up
- Found by: an independent trial
- Tests: `TestAStoreThatIsLostAfterAWindingUpIsMadeGood`

**How it showed.** This is finding F14, on the unchanged programs of 4ac16274. Four members wound a committee up, and one then lost its disk. It took the old seat again, waited for a log that would never run, and was never ready.

**The way out** is `relay admin wind-up` at that member, which its status now names. It then copies the closings, and is ready. `may-stop` at the other three still refuses, and truly: the committee has no store to spare, and no notary can tell that no ledger holds an escrow under it.

**Cause.** Only each member's own store knew of the winding up, and nothing gives a lost store's votes back once the log has ended.

**What is fixed.** A frozen member sends the others `WoundUp` each second. A seat that f+1 have so left is `deserted`, and says what it waits for.
`Charters.Ended` would not do, since that also covers a committee that is retiring and still needs its members.

**What failed.** We first called a deserted member ready as soon as it had the closings. But those lack the latest verdicts, so losses added up unseen, and a payment got two verdicts ([2540](2540-wound-up-committee-revived.md)). That part is undone.

**What is left.** While nothing makes the store good, to wait is the only safe course. The frozen members would have to rule on every payment that they hold, unasked, and hand the seals over. That is a new way of catching up, and has not been built. It could not always end, since [some payments get no seal](3480-no-hop-has-a-verdict.md).
The blocks that fixed [2780](2780-filed-verdict-and-silent-member.md) do not help here, since a fast seal may never have reached the log. Nor does a snapshot, which has no member's own observations.

**Cost.** One new message, three times a second from each frozen seat of four.

**An independent review** found, by reasoning, that the argument holds within the present design. The fix named above is unbuilt, and not impossible.
