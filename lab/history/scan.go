package history

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/segmentio/encoding/json"

	"example.com/relay/protocol"
)

const (
	chunkSize = 256 << 10
	maxLine   = 4 << 20
)

// Decode is json.Unmarshal, and five times as fast. The result shares no memory with the text.
func Decode(text []byte, into any) error { return json.Unmarshal(text, into) }

// A chunk is some whole lines of a file, which a goroutine of its own decodes.
type chunk[R any] struct {
	decoded chan struct{}
	lines   []R
	err     error // That of the line after those.
}

func decode[T, R any](c *chunk[R], text []byte, prepare func(*T) R) {
	defer close(c.decoded)
	for text := range bytes.Lines(text) {
		line := new(T)
		if c.err = Decode(text, line); c.err != nil {
			return
		}
		c.lines = append(c.lines, prepare(line))
	}
}

// Scan calls each with every line of a file, in order, and returns the SHA-256 of them all.
func Scan[T any](f Folder, name string, each func(*T)) (protocol.Hash, error) {
	return ScanWith(f, name, func(line *T) *T { return line }, each)
}

// ScanWith first gives each line to prepare, on all cores and in no order, since one wallet's file may be most of a history.
// Then it calls each with what that returned, in the order of the lines.
func ScanWith[T, R any](f Folder, name string, prepare func(*T) R, each func(R)) (protocol.Hash, error) {
	path := filepath.Join(f.Path, name)
	from, file, err := f.open(path)
	if err != nil {
		return protocol.Hash{}, err
	}
	defer file.Close()

	digest := sha256.New()
	texts := bufio.NewScanner(io.TeeReader(from, digest))
	texts.Buffer(make([]byte, chunkSize), maxLine)
	texts.Split(wholeLines)
	chunks, failed := make(chan *chunk[R], runtime.GOMAXPROCS(0)), new(atomic.Bool)
	go func() {
		defer close(chunks)
		for !failed.Load() && texts.Scan() {
			c := &chunk[R]{decoded: make(chan struct{})}
			chunks <- c
			go decode(c, slices.Clone(texts.Bytes()), prepare)
		}
	}()
	count := 0
	for c := range chunks {
		if <-c.decoded; err != nil {
			continue
		}
		for _, line := range c.lines {
			each(line)
		}
		if count += len(c.lines); c.err != nil {
			err = fmt.Errorf("%s:%d: %w", path, count+1, c.err)
			failed.Store(true)
		}
	}
	if texts.Err() != nil {
		err = cmp.Or(err, fmt.Errorf("%s: %w", path, texts.Err()))
	}
	return protocol.Hash(digest.Sum(nil)), err
}

// wholeLines splits off all the whole lines of a full buffer.
func wholeLines(text []byte, atEnd bool) (int, []byte, error) {
	size := bytes.LastIndexByte(text, '\n') + 1
	if atEnd {
		size = len(text)
	} else if len(text) < chunkSize/2 {
		size = 0
	}
	if size == 0 {
		return 0, nil, nil
	}
	return size, text[:size], nil
}

// open takes a file as it is, or else compressed.
func (f Folder) open(path string) (io.Reader, io.Closer, error) {
	file, err := os.Open(path)
	if err == nil {
		return counter{file, f.BytesRead}, file, nil
	}
	zipped, missing := os.Open(path + ".gz")
	if !errors.Is(err, fs.ErrNotExist) || missing != nil {
		return nil, nil, err
	}
	from, err := gzip.NewReader(bufio.NewReaderSize(counter{zipped, f.BytesRead}, bufferSize))
	if err != nil {
		zipped.Close()
	}
	return from, zipped, err
}

type counter struct {
	io.Reader
	total *atomic.Int64
}

func (c counter) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	if c.total != nil {
		c.total.Add(int64(n))
	}
	return n, err
}

// Read returns all the lines of a small file.
func Read[T any](f Folder, name string) (lines []T, err error) {
	_, err = Scan(f, name, func(line *T) { lines = append(lines, *line) })
	return lines, err
}

// Size is how many bytes Scan reads if it is given every file.
func (f Folder) Size() (size int64) {
	_ = filepath.WalkDir(f.Path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.Contains(entry.Name(), ".jsonl") {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil // Scan will say what is wrong.
	})
	return size
}
