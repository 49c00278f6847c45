package openpayments

import (
	"slices"
	"sync"

	"example.com/relay/client"
)

// This file keeps bills up to date on a ledger that grows faster than its history can be read. The wallet's core
// tells of each end as its stream shows it, and we count that at once. The history is still read, behind
// the stream, since it alone has what ended while we were down. A payment that comes both ways counts once.

// maxTold is far more than can end during one answer. Any beyond it are left to the history.
const maxTold = 1 << 14

// told holds the ends that the core has told of, until they are counted.
type told struct {
	mu   sync.Mutex
	ends []client.Payment
}

func (q *told) add(p client.Payment) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.ends) < maxTold {
		q.ends = append(q.ends, p)
	}
}

func (q *told) take() []client.Payment {
	q.mu.Lock()
	defer q.mu.Unlock()
	ends := q.ends
	q.ends = nil
	return ends
}

// countTold does not read the ledger. If it fails, the history has what it has dropped.
func (s *Server) countTold() error {
	for ends := range slices.Chunk(s.told.take(), maxScan) {
		err := s.store.do(func(t *tx) error {
			for i := range ends {
				s.count(t, &ends[i])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
