package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
)

// A gzip file may have many members, which any reader takes as one text. Each of ours is some whole lines, and
// has its own length in its header, as in BGZF. So one file can be written and read on all cores.

// lengthField opens the extra field of a member's header. Four bytes of length follow it, and end the header.
const lengthField, headerSize = "RL\x04\x00", 20

var zips = sync.Pool{New: func() any {
	zip, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // It fails only for a bad level.
	return zip
}}

func zipMember(text []byte) []byte {
	member, zip := bytes.NewBuffer(make([]byte, 0, len(text)/2)), zips.Get().(*gzip.Writer)
	defer zips.Put(zip)
	zip.Reset(member)
	zip.Extra = []byte(lengthField + "\x00\x00\x00\x00")
	_, _ = zip.Write(text) // A buffer takes everything.
	_ = zip.Close()
	binary.LittleEndian.PutUint32(member.Bytes()[headerSize-4:], uint32(member.Len()))
	return member.Bytes()
}

// memberLength is that of the next member, or zero if it is not one of ours.
func memberLength(from *bufio.Reader) int {
	header, _ := from.Peek(headerSize)
	if len(header) < headerSize || string(header[headerSize-8:headerSize-4]) != lengthField {
		return 0
	}
	return min(int(binary.LittleEndian.Uint32(header[headerSize-4:])), 4*maxLine)
}

var unzips = sync.Pool{New: func() any { return new(gzip.Reader) }}

func unzipMember(into *bytes.Buffer, member []byte) error {
	unzip := unzips.Get().(*gzip.Reader)
	defer unzips.Put(unzip)
	err := unzip.Reset(bytes.NewReader(member))
	if err == nil {
		_, err = into.ReadFrom(unzip)
	}
	return err
}

// A zipper makes a member of each write.
type zipper struct {
	file    *os.File
	members *Pipeline[[]byte]
}

func newZipper(file *os.File) *zipper {
	return &zipper{file, NewPipeline(func(member []byte) error {
		_, err := file.Write(member)
		return err
	})}
}

func (z *zipper) Write(text []byte) (int, error) {
	own := slices.Clone(text)
	z.members.Go(func() ([]byte, error) { return zipMember(own), nil })
	return len(text), nil
}

func (z *zipper) Close() error {
	_, _ = z.Write(nil) // A file with no member is not gzip.
	return cmp.Or(z.members.Wait(), z.file.Close())
}

// A spool keeps writes in a file with no name, and passes them on when it is closed. S2 is several times as fast as gzip.
type spool struct {
	file    *os.File
	to      io.WriteCloser
	block   []byte
	lengths []int
}

func newSpool(folder string, to io.WriteCloser) (io.WriteCloser, error) {
	file, err := os.CreateTemp(folder, "spool")
	if err != nil {
		return to, err
	}
	return &spool{file: file, to: to}, os.Remove(file.Name())
}

func (s *spool) Write(text []byte) (int, error) {
	s.block = s2.Encode(s.block[:cap(s.block)], text)
	s.lengths = append(s.lengths, len(s.block))
	_, err := s.file.Write(s.block)
	return len(text), err
}

func (s *spool) Close() error {
	var text []byte
	_, err := s.file.Seek(0, io.SeekStart)
	for i := 0; i < len(s.lengths) && err == nil; i++ {
		s.block = slices.Grow(s.block[:0], s.lengths[i])[:s.lengths[i]]
		if _, err = io.ReadFull(s.file, s.block); err == nil {
			text, err = s2.Decode(text[:cap(text)], s.block)
		}
		if err == nil {
			_, err = s.to.Write(text)
		}
	}
	return errors.Join(err, s.file.Close(), s.to.Close())
}
