package prices

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// listsFile has the prices that a payout is judged by, if a restore loses it. A checksum comes first.
const listsFile = "listed"

// A list is the prices from some time on. Its pairs are never written to.
type list struct {
	Issued protocol.Instant
	Pairs  []protocol.Pair
}

type lists []list

func init() { wire.Stored[lists]("connector's past prices", 1) }

func (l *list) Code(c *wire.Coder)  { c.Fields(&l.Issued, wire.List(&l.Pairs)) }
func (l *lists) Code(c *wire.Coder) { c.Fields(wire.List((*[]list)(l))) }

func recallLists(disk vfs.FS, c *config.Node) (l lists) {
	data, err := files.Read(disk, pathOf(disk, c, listsFile))
	if err == nil && (len(data) < 4 || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:])) {
		err = errors.New("it fails its checksum")
	} else if err == nil {
		err = wire.Decode(data[4:], &l)
	}
	if err == nil {
		return l
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Error("the past prices cannot be read, so a payout that a restore loses may be a break", "error", err)
	}
	return nil
}

func (l lists) save(disk vfs.FS, c *config.Node) {
	data := wire.Encode(&l)
	if err := files.Replace(disk, pathOf(disk, c, listsFile), append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...)); err != nil {
		slog.Warn("could not save the rates", "file", listsFile, "error", err)
	}
}
