package rows

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/relay/protocol"
)

// maxRecent is how many of a firm's changed keys a replica remembers. A standby that is further behind reads every row again.
const maxRecent = 1 << 14

// recent are a firm's last Writes. Every replica keeps them, in memory, since a site that is lost may take the leader with it.
type recent struct {
	writes []write // In order, with none missing.
	keys   int
}

type write struct {
	after, sequence uint64
	keys            [][]byte
}

func (t *Table) remember(firm protocol.PublicKey, m *protocol.Write) {
	r := t.recent[firm]
	if r == nil {
		r = new(recent)
		t.recent[firm] = r
	}
	w := write{m.After, m.Sequence, make([][]byte, 0, len(m.Rows))}
	for _, row := range m.Rows {
		if !protocol.Shelved(row.Key) {
			w.keys = append(w.keys, bytes.Clone(row.Key))
		}
	}
	r.writes, r.keys = append(r.writes, w), r.keys+len(w.keys)+1
	for r.keys > maxRecent && len(r.writes) > 1 {
		r.keys -= len(r.writes[0].keys) + 1
		r.writes[0], r.writes = write{}, r.writes[1:]
	}
}

// Changes reads about size bytes of the rows that have changed since a Write, as they are now. It returns nil if it cannot tell which those are.
func (t *Table) Changes(firm protocol.PublicKey, tenure protocol.Tenure, since uint64, size int) *protocol.Rows {
	page := &protocol.Rows{Tenure: tenure}
	if since == tenure.Sequence {
		return page
	}
	writes := cmp.Or(t.recent[firm], new(recent)).writes
	i, found := slices.BinarySearchFunc(writes, since, func(w write, since uint64) int { return cmp.Compare(w.after, since) })
	if !found {
		return nil
	}
	listed := map[string]bool{}
	for ; i < len(writes) && size > 0 && len(page.Rows) < maxListed; i++ {
		for _, key := range writes[i].keys {
			if !listed[string(key)] {
				row := protocol.Row{Key: key, Value: bytes.Clone(t.store.Row(keyOf(firm, key)))}
				page.Rows, listed[string(key)], size = append(page.Rows, row), true, size-len(key)-len(row.Value)
			}
			if size < -maxOverrun || len(page.Rows) > 2*maxListed {
				return nil
			}
		}
		page.Sequence = writes[i].sequence
	}
	page.More = i < len(writes)
	return page
}

// maxOverrun keeps a page within a message, though a Write is never split, and its rows may have grown since.
const maxOverrun = 2 << 20
