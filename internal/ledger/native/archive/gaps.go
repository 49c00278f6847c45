package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// An operator may move volumes away, so to be absent is not to be lost. But a replica that has copied its peer, or has been
// restored, never had some. Two hidden files in the archive tell the one from the other.
const (
	// throughFile has the cursor up to which all has once been here, or else is in lacksFile. Its second line is the first era of the history that it speaks of.
	// Any more lines are those spans of lacksFile that a peer may yet lend. To remove that file does not waive them.
	throughFile = ".through"
	// lacksFile has a line for each span that has never been here. An operator who has those elsewhere removes it.
	lacksFile = ".lacks"
)

func (k *Keeper) readSpans(name string) (spans []span, _ error) {
	text, err := files.Read(k.Disk, k.Disk.PathJoin(k.Folder, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.Lines(string(text)) {
		var s span
		if _, err := fmt.Sscan(line, &s.After, &s.Last); err != nil {
			return nil, fmt.Errorf("%s is damaged: remove it and %s, and the replica will look for every volume again", k.Disk.PathJoin(k.Folder, name), throughFile)
		}
		spans = append(spans, s)
	}
	return spans, err
}

func (k *Keeper) writeSpans(name string, were, spans []span) error {
	if slices.Equal(were, spans) {
		return nil
	}
	var text []byte
	for _, s := range spans {
		text = fmt.Appendln(text, s.After, s.Last)
	}
	return files.Replace(k.Disk, k.Disk.PathJoin(k.Folder, name), text)
}

// historyLine is the second of throughFile.
func historyLine(eras protocol.Lineage) (line span) {
	if len(eras) > 0 {
		line.After = binary.BigEndian.Uint64(eras[0].ID[:])
	}
	return line
}

// absent returns the parts of some spans that no sound volume has. A name is no proof, so it reads the seals.
func (k *Keeper) absent(v *View, spans []span, damaged []string) ([]span, error) {
	if len(spans) == 0 {
		return nil, nil
	}
	volumes, err := v.list(k.shelf)
	return uncovered(spans, slices.DeleteFunc(volumes, func(volume segment.Volume) bool {
		return !overlaps(volume, spans) || slices.Contains(damaged, volume.Name) || k.shelf.CheckSeal(volume, v.Signer) != nil
	})), err
}

func overlaps(v segment.Volume, spans []span) bool { return span{v.After, v.Last}.meets(spans) }

func (s span) meets(spans []span) bool {
	return slices.ContainsFunc(spans, func(other span) bool { return s.After < other.Last && other.After < s.Last })
}

func (s span) empty() bool { return s.Last <= s.After }

// account brings those files up to date, in a job, and returns what is lacking. It is given the damaged volumes, those of them that were newly found, the unproven,
// and the spans that no peer had to lend.
func (k *Keeper) account(v *View, damaged, found []string, suspects []suspect, unlent []span) (lacks []span, _ error) {
	had, errHad := k.readSpans(throughFile)
	lacked, err := k.readSpans(lacksFile)
	if err := errors.Join(errHad, err); err != nil {
		return nil, err
	}
	// With one line, an earlier release wrote it, and it may be as foreign as the volumes.
	ours := len(had) > 1 && had[1] == historyLine(v.Eras) || len(had) == 1 && len(suspects) == 0
	var through uint64
	if lacks = slices.Clone(lacked); ours {
		through = clip(had[0].Last, v.Eras)
		if len(lacks) == 0 && len(had) > 2 {
			lacks = without(had[2:], unlent)
		}
	}
	if through < v.From {
		lacks = append(lacks, span{through, v.From})
	}
	for _, s := range suspects {
		if !s.meets(lacks) {
			lacks = append(lacks, s.span)
		}
	}
	if len(lacks)+len(found) > 0 {
		volumes, err := v.list(k.shelf)
		if err != nil {
			return lacks, err
		}
		for _, volume := range volumes {
			if slices.Contains(found, volume.Name) && !slices.Contains(lacks, span{volume.After, volume.Last}) {
				lacks = append(lacks, span{volume.After, volume.Last})
			}
		}
		for i := range lacks {
			lacks[i].Last = min(clip(lacks[i].Last, v.Eras), max(v.From, v.Log.Archived()))
		}
		if lacks, err = k.absent(v, lacks, damaged); err != nil {
			return lacks, err
		}
	}
	if err := k.writeSpans(lacksFile, lacked, lacks); err != nil {
		return lacks, err
	}
	lines := []span{{0, max(through, v.From, v.Log.Archived())}, historyLine(v.Eras)}
	return lacks, k.writeSpans(throughFile, had, append(lines, without(lacks, unlent)...))
}

// without returns the parts of some spans that are in none of the others.
func without(spans, others []span) []span {
	var volumes []segment.Volume
	for _, s := range others {
		volumes = append(volumes, segment.Volume{After: s.After, Last: s.Last})
	}
	slices.SortFunc(volumes, func(a, b segment.Volume) int { return cmp.Compare(a.After, b.After) })
	return uncovered(spans, volumes)
}

// uncovered returns the parts of some spans that no volume has.
func uncovered(spans []span, volumes []segment.Volume) (gaps []span) {
	for _, s := range spans {
		for _, v := range volumes {
			if v.After >= s.Last || s.empty() {
				break
			}
			if v.After > s.After {
				gaps = append(gaps, span{s.After, v.After})
			}
			s.After = max(s.After, v.Last)
		}
		if s.After < s.Last {
			gaps = append(gaps, s)
		}
	}
	return gaps
}
