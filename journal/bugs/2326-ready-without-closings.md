# 2326. A notary is ready before it has any closing, so disks lost in turn leave an atomic payment half done

- State: fixed
- Class: A
- Takes: four disks lost in turn, and a ledger that is away
- Found by: an independent trial
- Tests: `TestDisksThatAreLostInTurnLoseNoClosing`, `TestAMemberNeitherVotesNorIsReadyUntilItHasItsClosings`, `TestAMemberThatSendsSlowlyDoesNotKeepAnotherFromCatchingUp`

**How it showed.** This is finding F26, on the unchanged programs of 4ac16274. Four notaries lost their disks in turn, each once all four were ready and `caught_up`. None then had the closing, and a ledger that had been away kept four escrows for good.

**Cause.** Health was defined three times, and only the answer to `may-stop` asked about closings. A wiped member also waited five seconds before it copied any, as if it were about to seal them itself.

**The fix.** `seat.lags` is the one definition, behind the status, readiness and `may-stop`. A member does not observe or vote until it holds each sealed closing that is to be had, and it copies at once.
It still endorses the pages of its present life meanwhile, which catching up needs. A member that is running has ten seconds to get the newest closing, or it would be unready for a moment at each.

**What it brought with it.** Once votes waited for copying, two old waits could have stalled a committee. A member did without a closing that nobody had only after 60 laps, if one other was silent; now it does after one lap in which most have answered, raises an alarm and goes on asking.
And a liar could stretch one transfer over 85 minutes; now it has ten seconds, which double after each lap that somebody did not finish.

`TestMembersThatReturnAfterTheHorizonCatchUpAndCopyTheClosings` had required a member to be ready while it was still copying. It now requires it to be ready, with nothing left to copy, in the same time.

**Cost.** A wiped member is a fault for as long as it copies, at up to 16 MB a second. We did not measure a large archive.
