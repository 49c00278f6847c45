package console

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/wallet"
)

const (
	span     = 180 // Seconds that the charts cover.
	flowSpan = 5   // Seconds that the map's traffic covers.
)

// A tally turns the nodes' running counts into what happened in each second.
type tally struct {
	first   int64
	seconds map[int64]*second
}

// A second is the outgoing payments that were found to have ended in it.
type second struct {
	Time     int64   `json:"time"`
	Paid     uint64  `json:"paid"`
	Refunded uint64  `json:"refunded"`
	Refused  uint64  `json:"refused"`
	Mean     float64 `json:"mean,omitempty"` // In milliseconds, from order to receipt.
	P99      float64 `json:"p99,omitempty"`  // No less than the true one.

	took    float64            // The sum of the times, in seconds.
	buckets map[float64]uint64 // How many of them, by the most that each can have been.
	flows   map[[2]string]uint64
}

// A flow is the payments a second that went from one ledger straight to another.
type flow struct {
	From string  `json:"from"`
	To   string  `json:"to"`
	Rate float64 `json:"rate"`
}

// The first answers are only a baseline, and the second ones cover part of a second.
func newTally(now time.Time) tally { return tally{now.Unix() + 2, map[int64]*second{}} }

// add counts the difference between two statuses of one node, unless it restarted between them.
func (t *tally) add(at time.Time, was, is *admin.Status) {
	if was == nil || !was.Started.Equal(is.Started) {
		return
	}
	s := t.seconds[at.Unix()]
	if s == nil {
		s = &second{buckets: map[float64]uint64{}, flows: map[[2]string]uint64{}}
		t.seconds[at.Unix()] = s
	}
	if was.Wallet != nil && is.Wallet != nil {
		s.addWallet(was.Wallet, is.Wallet)
	}
	if was.Connector != nil && is.Connector != nil {
		s.addConnector(was.Connector, is.Connector)
	}
}

func growth(was, is uint64) uint64 { return is - min(was, is) }

func (s *second) addWallet(was, is *wallet.Status) {
	s.Paid += growth(was.Sent[client.Paid], is.Sent[client.Paid])
	s.Refunded += growth(was.Sent[client.Refunded], is.Sent[client.Refunded])
	s.Refused += growth(was.Sent[client.Refused], is.Sent[client.Refused])
	took := is.Latency.Sum - was.Latency.Sum
	s.took += took
	for i := range min(len(was.Latency.Counts), len(is.Latency.Counts)) {
		most := took
		if i < len(is.Latency.Bounds) {
			most = min(took, is.Latency.Bounds[i])
		}
		if n := growth(was.Latency.Counts[i], is.Latency.Counts[i]); n > 0 {
			s.buckets[most] += n
		}
	}
}

func (s *second) addConnector(was, is *connector.Status) {
	for _, e := range is.Earnings {
		if i := slices.IndexFunc(was.Earnings, func(old connector.Earnings) bool { return old.From == e.From && old.To == e.To }); i >= 0 {
			e.Executed = growth(was.Earnings[i].Executed, e.Executed)
		}
		s.flows[[2]string{e.From, e.To}] += e.Executed
	}
}

func (s *second) summarize() {
	var all, seen uint64
	for _, n := range s.buckets {
		all += n
	}
	for _, most := range slices.Sorted(maps.Keys(s.buckets)) {
		seen += s.buckets[most]
		if seen*100 >= all*99 {
			s.Mean, s.P99 = 1000*s.took/float64(all), 1000*most
			return
		}
	}
}

// series returns each second that is over, and forgets what is too old to show.
func (t *tally) series(now time.Time) (seconds []second, flows []flow) {
	t.first = max(t.first, now.Unix()-span)
	maps.DeleteFunc(t.seconds, func(at int64, _ *second) bool { return at < t.first })
	counts := map[[2]string]uint64{}
	for at := t.first; at < now.Unix(); at++ {
		var s second
		if t.seconds[at] != nil {
			s = *t.seconds[at]
		}
		s.Time = at
		s.summarize()
		seconds = append(seconds, s)
	}
	latest := seconds[max(0, len(seconds)-flowSpan):]
	for _, s := range latest {
		for pair, n := range s.flows {
			counts[pair] += n
		}
	}
	for pair, n := range counts {
		flows = append(flows, flow{pair[0], pair[1], float64(n) / float64(len(latest))})
	}
	return seconds, flows
}
