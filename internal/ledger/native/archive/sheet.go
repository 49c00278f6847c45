package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A sheet is a file with the balances of a wallet's accounts, in the pages that ListAccounts would have given at some time.
// Payments went on between those, so each has its own cursor. The file has the pages, their signed contents, and the length of that.
type sheet struct {
	first, last uint64 // The cursors of its first and last pages.
	accounts    uint64
	time        protocol.Instant // In the log, at its first page.
	era         string
}

const sheetFormat = "%d-%d-%d-%d-%s"

func (s sheet) name() string {
	return fmt.Sprintf(sheetFormat, s.first, s.last, s.accounts, s.time, s.era)
}

func sheetNamed(name string) (s sheet, ok bool) {
	_, err := fmt.Sscanf(name, sheetFormat, &s.first, &s.last, &s.accounts, &s.time, &s.era)
	return s, err == nil && len(s.era) == 2*len(protocol.EraID{}) && s.name() == name
}

type contents struct {
	Name  string
	Owner protocol.PublicKey // Of the accounts.
	Pages []sheetPage

	Firm      protocol.Entry
	Key       protocol.PublicKey
	Signature protocol.Signature
}

type sheetPage struct {
	After                string // The account before its first.
	Cursor, Offset, Size uint64
	SHA256               protocol.Hash
}

// holdings are the bytes of a page.
type holdings []holding

type holding struct {
	Account         string
	Available, Held protocol.Amount
}

func init() {
	wire.Stored[contents]("contents of a sheet of balances", 1)
	wire.Stored[holdings]("page of a sheet of balances", 1)
}

func (m *contents) Code(c *wire.Coder) {
	c.Fields(&m.Name, &m.Owner, wire.List(&m.Pages), &m.Firm, &m.Key, &m.Signature)
}

func (m *sheetPage) Code(c *wire.Coder) { c.Fields(&m.After, &m.Cursor, &m.Offset, &m.Size, &m.SHA256) }

func (m *holdings) Code(c *wire.Coder) { c.Fields(wire.List((*[]holding)(m))) }

func (m *holding) Code(c *wire.Coder) { c.Fields(&m.Account, &m.Available, &m.Held) }

func (m *contents) statement() protocol.Hash {
	return protocol.Digest("sheet of balances", &m.Name, &m.Owner, wire.List(&m.Pages), &m.Firm)
}

// A draft is a sheet that is being written.
type draft struct {
	sheet
	contents
	after string // The last account so far.
	size  uint64
}

// add writes a page. After the last it gives the file its name.
func (d *draft) add(disk vfs.FS, dir string, page *protocol.Balances, by segment.Signer) error {
	d.Firm, d.Key = *by.Firm, by.Key.Public()
	path := disk.PathJoin(dir, fmt.Sprintf("%x.new", d.Key[:4])) // Replicas may share an archive.
	if len(d.Pages) == 0 {
		if err := errors.Join(files.MakeDir(disk, dir), disk.RemoveAll(path)); err != nil {
			return err
		}
		d.first = page.Cursor
	}
	var all holdings
	after := d.after
	for _, b := range page.Accounts {
		all, d.after = append(all, holding{b.Account, b.Available, b.Held}), b.Account
	}
	data := wire.Encode(&all)
	d.Pages = append(d.Pages, sheetPage{after, page.Cursor, d.size, uint64(len(data)), sha256.Sum256(data)})
	if d.last, d.accounts = page.Cursor, d.accounts+uint64(len(all)); !page.More {
		d.Name = d.name()
		d.Signature = by.Key.Sign(d.statement())
		signed := wire.Encode(&d.contents)
		data = binary.LittleEndian.AppendUint32(append(data, signed...), uint32(len(signed)))
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(d.size))
	if d.size += uint64(len(data)); err == nil && !page.More {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		_ = disk.Remove(path) // Or it would keep a full disk full.
	} else if !page.More {
		err = errors.Join(disk.Rename(path, disk.PathJoin(dir, d.Name)), files.SyncDir(disk, dir))
	}
	return err
}

var errForged = errors.New("it is not what a replica of this ledger signed")

// mostContents is enough for 500 million accounts.
const mostContents = 64 << 20

func readContents(file vfs.File, name string, reader segment.Signer) (*contents, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, err := section(file, info.Size()-4, 4)
	if err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(data))
	if size > mostContents {
		return nil, errForged
	} else if data, err = section(file, info.Size()-4-size, size); err != nil {
		return nil, err
	}
	c := new(contents)
	if wire.Decode(data, c) != nil || c.Name != name || !c.Key.Signed(c.statement(), c.Signature) || !reader.SameFirm(&c.Firm, c.Key) {
		return nil, errForged
	}
	return c, nil
}

func section(file io.ReaderAt, at, size int64) ([]byte, error) {
	if at < 0 {
		return nil, errForged
	}
	data := make([]byte, size)
	_, err := io.ReadFull(io.NewSectionReader(file, at, size), data)
	return data, err
}

// page is nil unless one begins just after that account, and is no older than the request allows.
func (m *contents) page(file io.ReaderAt, request *protocol.ListAccounts) (*protocol.Balances, error) {
	i := slices.IndexFunc(m.Pages, func(p sheetPage) bool { return p.After == request.After })
	if i < 0 || m.Pages[i].Cursor < request.From {
		return nil, nil
	}
	p := m.Pages[i]
	data, err := section(file, int64(p.Offset), int64(p.Size))
	var all holdings
	if err != nil {
		return nil, err
	} else if sha256.Sum256(data) != p.SHA256 || wire.Decode(data, &all) != nil {
		return nil, errForged
	}
	page := &protocol.Balances{Cursor: p.Cursor, More: i+1 < len(m.Pages), Accounts: make([]protocol.Balance, len(all))}
	for i, h := range all {
		page.Accounts[i] = protocol.Balance{Account: h.Account, Available: h.Available, Held: h.Held}
	}
	return page, nil
}
