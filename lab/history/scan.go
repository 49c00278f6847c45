package history

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/segmentio/encoding/json"

	"example.com/relay/protocol"
)

const maxLine = 4 << 20

// Decode is json.Unmarshal, and five times as fast. The result shares no memory with the text.
func Decode(text []byte, into any) error { return json.Unmarshal(text, into) }

// A chunk is some whole lines of a file, which a goroutine of its own decodes.
type chunk[R any] struct {
	text  *bytes.Buffer
	lines []R
	err   error // That of the line after those.
}

var texts = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func decode[T, R any](part []byte, zipped bool, prepare func(*T) R) (c chunk[R], err error) {
	c.text = texts.Get().(*bytes.Buffer)
	if c.text.Reset(); !zipped {
		c.text.Write(part)
	} else if err := unzipMember(c.text, part); err != nil {
		return c, err
	}
	for text := range bytes.Lines(c.text.Bytes()) {
		line := new(T)
		if c.err = Decode(text, line); c.err != nil {
			break
		}
		c.lines = append(c.lines, prepare(line))
	}
	return c, nil
}

// Scan calls each with every line of a file, in order, and returns the SHA-256 of them all.
func Scan[T any](f Folder, name string, each func(*T)) (protocol.Hash, error) {
	digest := sha256.New()
	err := ScanWith(f, name, digest, func(line *T) *T { return line }, each)
	return protocol.Hash(digest.Sum(nil)), err
}

// ScanWith first gives each line to prepare, on all cores and in no order, since one wallet's file may be most of a history.
// Then it calls each with what that returned, in the order of the lines. It copies their text to a digest, unless that is nil.
func ScanWith[T, R any](f Folder, name string, digest hash.Hash, prepare func(*T) R, each func(R)) error {
	zipped := false
	file, path, err := f.open(name)
	if errors.Is(err, fs.ErrNotExist) {
		if other, _, failure := f.open(name + ".gz"); !errors.Is(failure, fs.ErrNotExist) {
			file, zipped, err = other, true, failure
		}
	}
	if err != nil {
		return err
	}
	defer file.Close()

	count, where := 0, path
	chunks := NewPipeline(func(c chunk[R]) error {
		if digest != nil {
			digest.Write(c.text.Bytes())
		}
		texts.Put(c.text)
		for _, line := range c.lines {
			each(line)
		}
		if count += len(c.lines); c.err != nil {
			where = fmt.Sprintf("%s:%d", path, count+1)
		}
		return c.err
	})
	err = split(bufio.NewReader(counter{file, f.BytesRead}), zipped, func(part []byte, zipped bool) bool {
		return chunks.Go(func() (chunk[R], error) { return decode(part, zipped, prepare) })
	})
	if err = cmp.Or(chunks.Wait(), err); err != nil {
		return fmt.Errorf("%s: %w", where, err)
	}
	return nil
}

// split yields a file in parts of whole lines. Our own gzip members are left as they are, and any others are unzipped here.
func split(file *bufio.Reader, zipped bool, yield func(part []byte, zipped bool) bool) (err error) {
	var from io.Reader = file
	if zipped {
		for n := memberLength(file); n > 0; n = memberLength(file) {
			member := make([]byte, n)
			if _, err := io.ReadFull(file, member); err != nil || !yield(member, true) {
				return err
			}
		}
		if from, err = gzip.NewReader(file); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
	parts := bufio.NewScanner(from)
	parts.Buffer(make([]byte, chunkSize), maxLine)
	parts.Split(wholeLines)
	for parts.Scan() && yield(slices.Clone(parts.Bytes()), false) {
	}
	return parts.Err()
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
