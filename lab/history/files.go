package history

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.com/relay/protocol"
)

// A Folder holds a history.
type Folder struct {
	Path string // For reading, it may be a URL.
	Gzip bool   // Compress new files, and add .gz to their names. Reading takes either kind.

	BytesRead *atomic.Int64 // If set, it counts what Scan reads from the disk.
}

// chunkSize is how many bytes of whole lines are written, compressed or decoded together.
const chunkSize = 256 << 10

// A Writer appends lines to one file. It is safe for concurrent use. Its first
// error is kept for Close, so that the run need not check every line.
type Writer[T any] struct {
	mu     sync.Mutex
	text   []byte
	to     io.WriteCloser // It is given whole lines. Nil if nothing is kept.
	digest hash.Hash      // Nil for a Log.
	err    error
}

// Create starts a file of the history.
func Create[T any](f Folder, name string) *Writer[T] {
	w := &Writer[T]{digest: sha256.New()}
	w.to, w.err = f.create(name)
	return w
}

// Log is Create for a file that is written while the nodes need the CPU. It is gzipped only when it is closed, and has no Digest.
func Log[T any](f Folder, name string) *Writer[T] {
	w := new(Writer[T])
	if w.to, w.err = f.create(name); w.err == nil && f.Gzip {
		w.to, w.err = newSpool(f.Path, w.to)
	}
	return w
}

// Discard returns a writer that keeps nothing but the Digest.
func Discard[T any]() *Writer[T] { return &Writer[T]{digest: sha256.New()} }

func (f Folder) create(name string) (io.WriteCloser, error) {
	path := filepath.Join(f.Path, name)
	if f.Gzip {
		path += ".gz"
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	switch file, err := os.Create(path); {
	case err != nil:
		return nil, err
	case f.Gzip:
		return newZipper(file), nil
	default:
		return file, nil
	}
}

// Add appends a line.
func (w *Writer[T]) Add(line *T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var err error
	w.text, err = AppendLine(w.text, line)
	w.err = cmp.Or(w.err, err)
	w.flush(chunkSize)
}

// AddText appends parts that make whole lines, and are encoded already.
func (w *Writer[T]) AddText(parts ...[]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, part := range parts {
		w.text = append(w.text, part...)
	}
	w.flush(chunkSize)
}

func (w *Writer[T]) flush(least int) {
	if len(w.text) < least {
		return
	}
	if w.digest != nil {
		w.digest.Write(w.text)
	}
	if w.to != nil && w.err == nil {
		_, w.err = w.to.Write(w.text)
	}
	w.text = w.text[:0]
}

// Close ends the file, and reports whether all of it was written.
func (w *Writer[T]) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.flush(1); w.to != nil {
		w.err, w.to = cmp.Or(w.err, w.to.Close()), nil
	}
	return w.err
}

// Digest is the SHA-256 of a closed file's lines.
func (w *Writer[T]) Digest() protocol.Hash { return protocol.Hash(w.digest.Sum(nil)) }

// Write makes a whole file.
func Write[T any](f Folder, name string, lines ...T) error {
	w := Create[T](f, name)
	for i := range lines {
		w.Add(&lines[i])
	}
	return w.Close()
}
