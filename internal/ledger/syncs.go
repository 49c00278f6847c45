package ledger

import "time"

// A leader tells its wallet when its disk is slow. The wallet would otherwise take its payments' lateness for a queue, and hold them back to no purpose.

// syncStep is the least that is worth telling, and the least change.
const syncStep = 10 * time.Millisecond

func (l *leader) tickSyncs() {
	take := l.group.SyncTime()
	if (take-l.syncs.Take).Abs() < syncStep && (take >= syncStep/2 || l.syncs.Take == 0) {
		return
	}
	l.syncs.Take = take.Round(syncStep)
	for _, c := range l.callers.Watching() {
		if c.Wallet && !c.Waits {
			l.out.Send(c.Name, new(l.syncs))
		}
	}
}

// tellSyncs is for a wallet that has begun to watch.
func (l *leader) tellSyncs(c *caller) {
	if l.syncs.Take > 0 {
		l.out.SendLazily(c.Name, new(l.syncs))
	}
}
