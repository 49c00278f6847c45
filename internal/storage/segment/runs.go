package segment

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/storage/files"
)

const (
	// fanIn is how many indexes are merged into one. Each key is written again once for each eightfold growth of the history.
	fanIn = 8
	// A segment, and a merged index, span at most these parts of the horizon.
	segmentsPerHorizon, runsPerHorizon = 8, 4
	// When runs do not leave, and there are over manyRuns, up to mostOverdue segments that are beyond the horizon are merged whatever their span.
	manyRuns, mostOverdue = 96, 512
)

// A run is the index of some closed segments in a row. That of one is in its own file. The others can be deleted, and are made again.
type run struct {
	first, count uint64
	name         string
	file         *file   // Nil until it is needed.
	filter       []*page // Those that have been read. It is nil if there is no room for them.
	fate         fate
}

// A fate is what is being done with a run. The log's lock guards it.
type fate uint8

const (
	staying fate = iota
	leaving
	archived
)

func (r *run) end() uint64 { return r.first + r.count }

func mergedRun(first, count uint64) *run {
	return &run{first: first, count: count, name: nameOf(first, count, indexSuffix)}
}

func (r *run) close() {
	if r.file != nil {
		r.file.close()
	}
	r.file, r.filter = nil, nil
}

func (r *run) mayHave(key uint64, scratch *page) (bool, error) {
	n, offset := lineOf(key, r.file.Filter.Pages)
	if r.filter != nil && r.filter[n] != nil {
		return r.filter[n].mayHave(offset, key), nil
	}
	if err := r.file.readPage(&r.file.Filter, n, scratch); err != nil {
		return false, err
	}
	if r.filter != nil {
		r.filter[n] = new(*scratch)
	}
	return scratch.mayHave(offset, key), nil
}

// Expect warms what a Lookup of a key will read first.
func (l *Log) Expect(key uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expect(key)
}

func (l *Log) expect(key uint64) {
	for _, p := range l.parts {
		p.heads.expect(key)
	}
	for _, r := range l.runs {
		if n, offset := lineOf(key, uint64(len(r.filter))); r.filter != nil && r.filter[n] != nil {
			warm.Value(&r.filter[n][offset])
		}
	}
}

// shareFilterRoom favours the latest runs. They are the smallest, and are asked as often as any.
func (l *Log) shareFilterRoom() {
	left := l.limits.Filters / pageSize
	for _, r := range slices.Backward(l.runs) {
		if r.file == nil || r.file.Filter.Pages > left {
			r.filter = nil
			continue
		}
		if left -= r.file.Filter.Pages; r.filter == nil {
			r.filter = make([]*page, r.file.Filter.Pages)
		}
	}
}

// covered is how many segments the runs cover.
func (l *Log) covered() uint64 {
	if len(l.runs) == 0 {
		return l.first
	}
	return l.runs[len(l.runs)-1].end()
}

// coverRest gives a run to each closed segment that is in none.
func (l *Log) coverRest() {
	for index := l.covered(); index < l.closed(); index++ {
		l.runs = append(l.runs, l.ownRun(index))
	}
}

func (l *Log) ownRun(index uint64) *run {
	return &run{first: index, count: 1, name: l.name(index, closedSuffix)}
}

// A merge makes one run of several, a little at each flush. There is at most one for each size of run, and a restart begins it again.
type merge struct {
	*run
	inputs   []*cursor
	footer   footer
	to       vfs.File // Nil if it has been given up.
	index    *indexWriter
	unsynced int
}

// mergeSome moves each merge on by so many pairs, and begins those that are due.
func (l *Log) mergeSome(pairs int) error {
	if err := l.remove(l.dropOvertaken()); err != nil {
		return err
	}
	for count := uint64(fanIn); count <= l.covered(); count *= fanIn {
		for left := pairs; left > 0; {
			i := slices.IndexFunc(l.merges, func(m *merge) bool { return m.count == count })
			var err error
			if i < 0 {
				inputs := l.mergeable(count)
				if inputs == nil {
					break
				}
				i, l.merges = len(l.merges), append(l.merges, &merge{run: mergedRun(inputs[0].first, count)})
				err = l.begin(l.merges[i], inputs)
			}
			m := l.merges[i]
			if err == nil && m.to == nil {
				break
			}
			if err == nil {
				left, err = m.advance(left)
			}
			if err == nil && left > 0 {
				err, l.merges = l.finish(m), slices.Delete(l.merges, i, i+1)
			}
			if errors.Is(err, ErrDamaged) {
				slog.Error("the history's indexes cannot be merged, so look-ups will get slower", "cause", err)
				m.close()
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// mergeable returns the first runs that make one of so many segments, or nil.
func (l *Log) mergeable(count uint64) []*run {
	l.mu.Lock()
	defer l.mu.Unlock()
	unfit := func(r *run) bool { return r.count != count/fanIn || r.fate != staying }
	for i := 0; i+fanIn <= len(l.runs); i++ {
		if runs := l.runs[i : i+fanIn]; runs[0].first%count == 0 && !slices.ContainsFunc(runs, unfit) && l.mayLeaveTogether(i, count) {
			return runs
		}
	}
	return nil
}

// mayLeaveTogether judges the runs from one on. It leaves damage for the merge to report.
func (l *Log) mayLeaveTogether(i int, count uint64) bool {
	horizon := l.limits.Horizon
	if horizon == 0 && l.open().Hole == 0 || l.openAll(i) != nil {
		return true
	}
	first, last := l.runs[i].file, l.runs[i+fanIn-1].file
	latest := max(l.open().Latest, l.runs[len(l.runs)-1].file.Latest)
	overdue := len(l.runs) > manyRuns && count <= mostOverdue && latest.Sub(last.Latest) >= horizon
	return last.next().Hole <= first.After && (horizon == 0 || overdue || last.Latest.Sub(first.Earliest) <= horizon/runsPerHorizon)
}

// overtaken reports whether a merge's runs have begun to leave, which they do from the first on.
func (l *Log) overtaken(m *merge) bool {
	return !slices.ContainsFunc(l.runs, func(r *run) bool { return r.first == m.first && r.fate == staying })
}

// dropOvertaken returns the files of the merges that it gives up.
func (l *Log) dropOvertaken() (names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.merges = slices.DeleteFunc(l.merges, func(m *merge) bool {
		if !l.overtaken(m) {
			return false
		}
		m.close()
		names = append(names, m.name+newSuffix)
		return true
	})
	return names
}

func (l *Log) begin(m *merge, inputs []*run) (err error) {
	var keys uint64
	var stamps []pair
	for i, r := range inputs {
		f, err := l.openClosed(r.name)
		if err != nil {
			return err
		}
		c := &cursor{file: f}
		m.inputs, keys = append(m.inputs, c), keys+f.KeyCount
		if f.Index != r.end()-1 || i > 0 && f.Previous != m.footer.Digest {
			return damaged(f.path, "does not follow the file before it, so one of the two "+misplaced)
		}
		if m.footer.Summary = f.Summary; r.count == 1 {
			stamps = append(stamps, pair{f.Index, f.stamp()})
		} else {
			for c.seek(f, &f.Frames, pair{}, false); c.valid(); c.step(false) {
				stamps = append(stamps, c.pair())
			}
		}
		if c.err == nil {
			c.seek(f, &f.Keys, pair{}, false)
		}
		if c.err != nil {
			return c.err
		}
	}
	f, first := &m.footer, m.inputs[0].file
	f.After, f.Earliest, f.Previous = first.After, first.Earliest, first.Previous
	if m.to, err = l.disk.Create(l.path(m.name+newSuffix), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	f.Frames, err = writeTable(m.to, f.stamp(), 0, stamps)
	m.index = newIndexWriter(m.to, f.stamp(), f.Frames.end(), keys, f.After)
	return err
}

// advance returns how many of the pairs that it was allowed are left, which is none unless it is done.
func (m *merge) advance(pairs int) (left int, err error) {
	const syncEvery = 1 << 20 // So that no flush has to sync all of a large index.
	live := slices.DeleteFunc(slices.Clone(m.inputs), func(c *cursor) bool { return !c.valid() })
	for left = pairs; left > 0 && len(live) > 0; left-- {
		least := 0
		for i, c := range live {
			if c.pair().key < live[least].pair().key { // An earlier run has the lower values.
				least = i
			}
		}
		c := live[least]
		m.index.add(c.pair())
		if c.step(false); c.err != nil {
			return 0, c.err
		} else if !c.valid() {
			live = slices.Delete(live, least, least+1)
		}
	}
	if m.unsynced += pairs - left; m.unsynced >= syncEvery {
		m.unsynced, err = 0, m.to.SyncData()
	}
	return left, err
}

func (l *Log) finish(m *merge) error {
	defer m.close()
	if err := m.index.finish(m.footer); err != nil {
		return err
	}
	if err := l.rename(m.name+newSuffix, m.name); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.overtaken(m) {
		return l.disk.Remove(l.path(m.name))
	}
	i := slices.IndexFunc(l.runs, func(r *run) bool { return r.first == m.first })
	for _, r := range l.runs[i : i+fanIn] {
		if r.close(); r.count > 1 {
			l.garbage = append(l.garbage, r.name)
		}
	}
	l.runs = slices.Replace(l.runs, i, i+fanIn, m.run)
	return nil
}

func (m *merge) close() {
	for _, c := range m.inputs {
		c.file.close()
	}
	closeAll(&m.to)
	m.inputs, m.index = nil, nil
}

func (d folder) rename(from, to string) error {
	if err := d.disk.Rename(d.path(from), d.path(to)); err != nil {
		return err
	}
	return files.SyncDir(d.disk, d.dir)
}
