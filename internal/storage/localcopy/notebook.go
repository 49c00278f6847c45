package localcopy

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// patience is the longest that a record's writer waits for the disk.
const patience = time.Second

// A Notebook is a Jotter for goroutines, which wait for their records to be synced. They carry on without a disk that fails or hangs.
type Notebook struct {
	disk chan struct{} // Full while the files are in use.

	mu     sync.Mutex
	jotter Jotter
	next   chan struct{} // Closed when the records that wait have been written. Nil if none does.
	since  time.Time     // When the first of those came.
}

// NewNotebook keeps at least so many bytes of records. The stake is what a restore may cost without them.
func NewNotebook(disk vfs.FS, path string, size int64, stake string) *Notebook {
	return &Notebook{disk: make(chan struct{}, 1), jotter: Jotter{disk: disk, path: path, full: size, stake: stake}}
}

// Add appends a record of under 64 KiB. Callers that come together share a sync.
func (n *Notebook) Add(record []byte) {
	n.mu.Lock()
	if n.jotter.Add(record); n.next == nil {
		n.next, n.since = make(chan struct{}), time.Now()
		go n.flush()
	}
	written, left := n.next, patience-time.Since(n.since)
	n.mu.Unlock()
	select {
	case <-written:
	case <-time.After(left):
	}
}

func (n *Notebook) flush() {
	n.disk <- struct{}{}
	defer func() { <-n.disk }()
	n.mu.Lock()
	data, written := n.jotter.waiting, n.next
	n.jotter.waiting, n.next = nil, nil
	n.mu.Unlock()
	n.jotter.report(n.jotter.write(data, true))
	close(written)
}

// Read gives the records that are wanted and can be read, the oldest first. It fails only if ctx ends.
func (n *Notebook) Read(ctx context.Context, wanted func(record []byte) bool) ([][]byte, error) {
	result := make(chan [][]byte, 1)
	go func() {
		n.disk <- struct{}{}
		defer func() { <-n.disk }()
		found, unread := n.jotter.read([]reading{{wanted: wanted}})
		n.jotter.report(unread)
		result <- found[0]
	}()
	select {
	case records := <-result:
		return records, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
