package history

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"hash"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"

	"example.com/relay/protocol"
)

// A Folder holds a history.
type Folder struct {
	Path string
	Gzip bool // Compress new files, and add .gz to their names. Reading takes either kind.

	BytesRead *atomic.Int64 // If set, it counts what Scan reads from the disk.
}

// A Writer appends lines to one file. It is safe for concurrent use. Its first
// error is kept for Close, so that the run need not check every line.
type Writer[T any] struct {
	mu      sync.Mutex
	encoder *json.Encoder
	buffer  *bufio.Writer
	digest  hash.Hash
	closers []io.Closer
	err     error
}

// Create starts a file of the history.
func Create[T any](f Folder, name string) *Writer[T] {
	path := filepath.Join(f.Path, name)
	if f.Gzip {
		path += ".gz"
	}
	err := os.MkdirAll(filepath.Dir(path), 0o755)
	if err != nil {
		return newWriter[T](io.Discard, err)
	}
	file, err := os.Create(path)
	if err != nil {
		return newWriter[T](io.Discard, err)
	}
	if !f.Gzip {
		return newWriter[T](file, nil, file)
	}
	buffer := bufio.NewWriterSize(file, bufferSize)       // The compressor writes a few hundred bytes at a time.
	zip, _ := gzip.NewWriterLevel(buffer, gzip.BestSpeed) // It fails only for a bad level.
	return newWriter[T](zip, nil, zip, flusher{buffer}, file)
}

type flusher struct{ *bufio.Writer }

func (f flusher) Close() error { return f.Flush() }

// Discard returns a writer that keeps nothing but the Digest.
func Discard[T any]() *Writer[T] { return newWriter[T](io.Discard, nil) }

const bufferSize = 64 << 10

func newWriter[T any](to io.Writer, err error, closers ...io.Closer) *Writer[T] {
	w := &Writer[T]{digest: sha256.New(), closers: closers, err: err}
	w.buffer = bufio.NewWriterSize(io.MultiWriter(to, w.digest), bufferSize)
	w.encoder = json.NewEncoder(w.buffer)
	return w
}

// Add appends a line.
func (w *Writer[T]) Add(line *T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = cmp.Or(w.err, w.encoder.Encode(line))
}

// Splice appends a line that is a JSON object already, but for one field's value.
// Encoding that value again would cost a pass over it.
func (w *Writer[T]) Splice(opening, value []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// The buffer keeps any error for Close.
	_, _ = w.buffer.Write(opening)
	_, _ = w.buffer.Write(value)
	_, _ = w.buffer.WriteString("}\n")
}

// Close ends the file, and reports whether all of it was written.
func (w *Writer[T]) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = cmp.Or(w.err, w.buffer.Flush())
	for _, c := range w.closers {
		w.err = cmp.Or(w.err, c.Close())
	}
	w.closers = nil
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
