package admin

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

const (
	// shortagesEvery is how often a node looks for what it should log.
	shortagesEvery = 2 * time.Second
	// remindEvery is how often it says again that something is out.
	remindEvery = 10 * time.Minute
)

// shortages runs in the core's turn.
func (s *server) shortages(now protocol.Instant, core node.Core) (all shortage.List) {
	if core, ok := core.(interface {
		Shortages(protocol.Instant) shortage.List
	}); ok {
		all = core.Shortages(now)
	}
	if beside := s.shell.Load().Shortages; beside != nil {
		all = append(all, beside()...)
	}
	if _, active := core.(*connector.Connector); active {
		all = append(all, s.treasury.Shortages()...)
	}
	if disks := s.disks.Load(); disks != nil {
		all = append(all, *disks...)
	}
	slices.SortFunc(all, func(a, b shortage.Shortage) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Of, b.Of)) })
	return all
}

// watchShortages logs each as it begins, worsens and ends.
func (s *server) watchShortages() {
	var data, archive space.Forecast
	for logged := (shortageLog{}); node.SleepInStep(s.ctx, shortagesEvery); {
		if c := s.config.Load(); c.Self().Role == config.Replica || c.Self().Role == config.Notary {
			all := diskShortage(&data, "", c.Resolve(c.Data), "give the data folder more space, or put its archive in a store")
			if c.NamesArchiveFolder() {
				all = append(all, diskShortage(&archive, "archive", c.ArchiveFolder(), "give the archive more space, or put it in a store")...)
			}
			s.disks.Store(&all)
		}
		if all, err := inspect(s.ctx, s, s.shortages); err == nil {
			logged = logged.follow(time.Now(), all)
		}
	}
}

// diskShortage reads a folder's disk. If that is low, or will be full soon, it says so, and when.
func diskShortage(f *space.Forecast, of, folder, cure string) (all shortage.List) {
	now, r := time.Now(), space.Read(vfs.Default, folder)
	f.Take(now, r)
	left, filling := f.Left()
	if all.Add(shortage.Disk, of, r.Low() || filling && left < space.Notice, false, cure); filling && len(all) > 0 {
		all[0].Until = now.Add(left).Truncate(time.Minute)
	}
	return all
}

// A shortageLog has what was last said of each shortage that lasts.
type shortageLog map[shortageName]said

type shortageName struct {
	kind shortage.Kind
	of   string
}

type said struct {
	out bool
	at  time.Time
}

func (was shortageLog) follow(now time.Time, all shortage.List) shortageLog {
	next := shortageLog{}
	for _, s := range all {
		name := shortageName{s.Kind, s.Of}
		last, known := was[name]
		if !known || last.out != s.Out || s.Out && now.Sub(last.at) >= remindEvery {
			last = said{s.Out, now}
			attributes := []any{"kind", s.Kind, "of", s.Of, "cure", s.Cure}
			if !s.Until.IsZero() {
				attributes = append(attributes, "until", s.Until)
			}
			if s.Out {
				slog.Error("something has run out, and that stops business", attributes...)
			} else {
				slog.Warn("something is running out", attributes...)
			}
		}
		next[name] = last
		delete(was, name)
	}
	for name := range was {
		slog.Info("a shortage has ended", "kind", name.kind, "of", name.of)
	}
	return next
}

func (m *sheet) shortages(all shortage.List) {
	low, out := map[shortage.Kind]float64{}, map[shortage.Kind]float64{}
	lasts := math.Inf(1)
	for _, s := range all {
		if s.Kind == shortage.Disk && !s.Until.IsZero() {
			lasts = min(lasts, time.Until(s.Until).Seconds())
		}
		if s.Out {
			out[s.Kind]++
		} else {
			low[s.Kind]++
		}
	}
	m.gauge("disk_lasts_seconds", "How long its disk will last at the present rate, if that is running out.", lasts)
	for _, kind := range shortage.Kinds {
		m.gauge("running_out", "Things that are likely to stop its business. Its status names them.", low[kind], "kind", string(kind))
		m.gauge("run_out", "Things that stop its business now. Its status names them.", out[kind], "kind", string(kind))
	}
}
