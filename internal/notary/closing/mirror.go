package closing

import (
	"bytes"
	"errors"
	"io"

	"example.com/relay/protocol"
)

// Committees lists those that have a folder on the shelf, some perhaps twice.
func (s Shelf) Committees() []protocol.CommitteeID {
	return append(s.committees(s.Hand), s.committees(s.Archive)...)
}

// A Mirror keeps a folder, which is laid out as an archive is, up to date with a shelf. It deletes nothing.
type Mirror struct {
	From Shelf
	To   string

	whole map[protocol.CommitteeID]protocol.Instant // So that a pass looks only at what is new.
}

// Pass copies and checks the closings that the folder lacks. One that is damaged does not hold up the rest.
func (m *Mirror) Pass() (copied int, failures error) {
	if m.whole == nil {
		m.whole = map[protocol.CommitteeID]protocol.Instant{}
	}
	to := Shelf{m.From.Disk, m.To, m.To}
	for _, root := range []string{m.From.Hand, m.From.Archive} { // In the order in which files move.
		for _, id := range m.From.committees(root) {
			m.whole[id] = to.Reach(id, m.whole[id])
			for span := range m.From.spans(root, id, m.whole[id]) {
				path := to.path(m.To, id, span)
				if _, missing := to.Disk.Stat(path); missing == nil {
					continue
				}
				file, err := m.From.sound(id, span)
				if failures = errors.Join(failures, err); err != nil {
					continue
				}
				if err := to.write(path, file); err != nil {
					return copied, errors.Join(failures, err)
				}
				copied++
			}
		}
	}
	return copied, failures
}

// sound returns a closing's file, if all of it is as it was sealed.
func (s Shelf) sound(id protocol.CommitteeID, span Span) (data []byte, err error) {
	err = s.Use(id, span, func(file io.ReaderAt, size int64) (err error) {
		if data, err = io.ReadAll(io.NewSectionReader(file, 0, size)); err != nil {
			return err
		}
		return Check(bytes.NewReader(data), int64(len(data)), id, span)
	})
	return data, err
}
