package archive

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol/wire"
)

// A store may lose or damage what it was given. Every few minutes a sweep finds the volumes that have gone from its listing. Every hour or so one also
// looks whether the next few have all their files, and reads one of those whole.

const (
	// knownFile has what the replica knows of its store. It only raises alarms, so an operator ends them by removing it.
	knownFile = ".stored"
	// A scrub looks at so many volumes, but at no more than one for each minute since the last, or with a short horizon
	// it would crowd out the uploads. It takes as many laps to read them all.
	volumesPerScrub = 16
)

type known struct {
	Store, Era string
	Spans      []span   // The cursors that the store has had, in order.
	Bad        []string // Its volumes that are damaged, or lack files.
	Reached    string   // The last volume that was looked at,
	Lap        int      // in this lap.

	text string
}

// readKnown begins again after a restore, which may have given the last cursors to other changes.
func (s *shipper) readKnown(w *sweep) (*known, error) {
	k, fresh := new(known), known{Store: s.store.URL(), Era: w.Eras.Current().ID.String()}
	text, err := files.Read(s.disk, s.disk.PathJoin(s.folder, knownFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if k.text = string(text); json.Unmarshal(text, k) != nil || k.Store != fresh.Store || k.Era != fresh.Era {
		return &fresh, nil
	}
	return k, nil
}

func (s *shipper) writeKnown(k *known) error {
	text, err := json.Marshal(k)
	if err != nil || string(text) == k.text || len(k.Spans) == 0 {
		return err
	}
	if err := files.MakeDir(s.disk, s.folder); err != nil {
		return err
	}
	return files.Replace(s.disk, s.disk.PathJoin(s.folder, knownFile), text)
}

// learn takes the store's whole volumes, and returns the cursors that it has had and has no longer.
func (k *known) learn(whole []segment.Volume) (lost []span) {
	all := slices.Clone(k.Spans)
	for _, v := range whole {
		all = append(all, span{v.After, v.Last})
	}
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.After, b.After) })
	k.Spans = nil
	for _, s := range all {
		if n := len(k.Spans); n > 0 && s.After <= k.Spans[n-1].Last {
			k.Spans[n-1].Last = max(k.Spans[n-1].Last, s.Last)
		} else {
			k.Spans = append(k.Spans, s)
		}
	}
	return uncovered(k.Spans, whole)
}

// scrub looks at the volumes that reads have doubted and, if that is due, at the next few and at one that was damaged.
func (s *shipper) scrub(w *sweep, k *known) error {
	volumes, err := s.there.Volumes()
	if err != nil {
		return err
	}
	named := func(name string) func(segment.Volume) bool {
		return func(v segment.Volume) bool { return v.Name == name }
	}
	k.Bad = slices.DeleteFunc(k.Bad, func(name string) bool { return !slices.ContainsFunc(volumes, named(name)) })
	again := slices.DeleteFunc(slices.Clone(w.doubted), func(name string) bool { return slices.Contains(k.Bad, name) })
	if w.scrub && len(k.Bad) > 0 {
		again = append(again, k.Bad[0])
	}
	for _, name := range again {
		if i := slices.IndexFunc(volumes, named(name)); i >= 0 && err == nil {
			err = s.inspect(w, k, volumes[i], true)
		}
	}
	if !w.scrub {
		return err
	}
	first := slices.IndexFunc(volumes, named(k.Reached)) + 1
	if first == len(volumes) {
		first, k.Lap = 0, k.Lap+1
	}
	width := min(1+int(w.Horizon/scrubsPerHorizon/time.Minute), volumesPerScrub)
	for i := first; i < min(first+width, len(volumes)) && err == nil; i++ {
		if v := volumes[i]; s.sealed[v.Name] {
			err = s.inspect(w, k, v, (i+k.Lap+5*w.Rank)%width == 0) // Replicas that share a store read different ones.
		}
		if err == nil {
			k.Reached = volumes[i].Name
		}
	}
	return err
}

// inspect notes whether a stored volume is sound, and applies the retention to it. It fails only if the store does.
func (s *shipper) inspect(w *sweep, k *known, v segment.Volume, read bool) error {
	extras, err := s.there.Inspect(v, w.Signer, v.Latest < w.ShedBefore, read)
	if err != nil && !errors.Is(err, segment.ErrDamaged) && !errors.Is(err, wire.ErrTooNew) { // One bad bit can say that, too.
		return err
	}
	was := slices.Contains(k.Bad, v.Name)
	if k.Bad = slices.DeleteFunc(k.Bad, func(name string) bool { return name == v.Name }); err != nil {
		if k.Bad = append(k.Bad, v.Name); !was {
			slog.Error("a volume in the archive's store is damaged", "cause", err)
		}
		return nil
	}
	if v.Latest.Add(w.Horizon/4) < w.ShedBefore { // Late, so that no other replica still expects them.
		slices.Sort(extras)
		for i := 0; i < len(extras) && err == nil; i++ {
			err = s.store.Remove(v.Name + "/" + extras[i])
		}
	}
	return err
}
