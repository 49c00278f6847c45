package archive

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/protocol"
)

// An export works back from balances that are later than its period. So that those need not be the present ones, a replica puts a
// sheet of them in its archive about once a day. An export does without one that is missing or damaged, and only takes longer.
// See journal/object-storage.md.

const (
	sheetsFolder = ".balances"
	sheetEvery   = 24 * time.Hour // Or each horizon, if that is shorter.
	// A quiet ledger waits for as many changes as it has accounts, and for these, since so few are read about as fast as a sheet.
	leastChanges = 1000
	sheetsTried  = 3 // For one page.
)

// sheeting is the core's part.
type sheeting struct {
	busy   bool
	listed protocol.Instant // When that was last done well, or zero.
	rest   int              // In ticks.
	known  []sheet          // In order.
	stored []string         // The job's: what the store had, when it last said.
	draft  *draft           // Nil unless one is begun. The job has it while that runs.
}

// The results of its two jobs.
type (
	sheetsListed struct {
		sheets []sheet
		err    error
	}
	pageAdded struct {
		more bool
		err  error
	}
)

func (k *Keeper) tickSheets() {
	s := &k.sheeting
	if s.rest--; s.busy || s.rest > 0 || k.now.From == 0 {
		return
	}
	var job func() any
	switch d := s.draft; {
	case d != nil:
		v := k.View()
		if len(d.Pages) == 0 {
			d.Owner, d.time, d.era = v.Wallet, k.now.Now, v.Eras.Current().ID.String()
		} else if d.era != v.Eras.Current().ID.String() {
			s.draft = nil
			return
		}
		page := k.Accounts(d.Owner, d.after)
		job = func() any {
			_, err := k.Disk.Stat(k.Folder) // It may be where a disk should be mounted.
			if err == nil {
				err = d.add(k.Disk, k.Disk.PathJoin(k.Folder, sheetsFolder), page, v.Signer)
			}
			return pageAdded{page.More, err}
		}
	case k.now.Now.Sub(s.listed).Abs() >= min(k.now.Horizon, sheetEvery)/2, k.sheetDue(): // Another replica may have stored one.
		job = func() any { return k.listSheets() }
	default:
		return
	}
	s.busy = true
	k.Out.Do(func() (any, error) {
		node.BorrowThread()
		defer node.ReturnThread()
		return job(), nil
	})
}

// sheetDue has replicas that share a store leave it to the first, as they do with volumes.
func (k *Keeper) sheetDue() bool {
	var last sheet
	if known := k.sheeting.known; len(known) > 0 {
		last = known[len(known)-1]
	}
	quarters := 4 + k.now.Rank
	changes, pause := max(last.accounts, leastChanges)*uint64(quarters)/4, min(k.now.Horizon, sheetEvery)*time.Duration(quarters)/4
	return k.now.Cursor >= last.last+changes && (last.time == 0 || k.now.Now.Sub(last.time).Abs() >= pause)
}

// listSheets also sends the folder's to the store, if there is one.
func (k *Keeper) listSheets() (m sheetsListed) {
	dir := k.Disk.PathJoin(k.Folder, sheetsFolder)
	names, err := files.List(k.Disk, dir)
	if k.Store != nil {
		stored, unlisted := files.List(objects.NewMount(k.Disk, k.Store), k.Store.URL()+"/"+sheetsFolder)
		if err = cmp.Or(err, unlisted); err == nil {
			k.sheeting.stored, err = stored, storeSheets(k.Disk, dir, k.Store, stored, k.OnlyCopy)
		}
	}
	for _, name := range slices.Concat(names, k.sheeting.stored) {
		if s, ok := sheetNamed(name); ok {
			m.sheets = append(m.sheets, s)
		}
	}
	return sheetsListed{m.sheets, err}
}

// storeSheets passes over those that the store is known to have, unless it is to delete them here.
func storeSheets(disk vfs.FS, dir string, to objects.Store, stored []string, deletes bool) error {
	names, err := files.List(disk, dir)
	for _, name := range names {
		if _, ok := sheetNamed(name); err != nil || !ok || !deletes && slices.Contains(stored, name) {
			continue
		}
		path := disk.PathJoin(dir, name)
		if err = objects.KeepFile(to, sheetsFolder+"/"+name, disk, path); errors.Is(err, objects.ErrDiffers) { // Another replica has signed the same.
			err = nil
		} else if _, gone := disk.Stat(path); errors.Is(gone, fs.ErrNotExist) { // Its replica has just sent it.
			err = nil
			continue
		}
		if err == nil && deletes {
			if err = to.Safe(); err == nil {
				err = disk.Remove(path)
			}
		}
	}
	return err
}

func (k *Keeper) hearSheetsListed(m sheetsListed) {
	s, v := &k.sheeting, k.View()
	if s.listed = k.now.Now; m.err != nil { // It must not make one after another while its folder cannot be listed.
		m.sheets, s.listed = append(m.sheets, s.known...), 0
	}
	slices.SortFunc(m.sheets, func(a, b sheet) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.time, b.time)) })
	s.busy, s.known = false, slices.DeleteFunc(slices.Compact(m.sheets), v.outdates)
	if k.sheetDue() {
		s.draft = new(draft)
	} else if m.err != nil {
		s.rest = complainTicks // The archive's own faults say why.
	}
}

func (k *Keeper) hearPageAdded(m pageAdded) {
	s := &k.sheeting
	switch s.busy = false; {
	case m.err != nil:
		slog.Debug("a sheet of balances could not be written", "cause", m.err)
		s.rest = complainTicks
	case m.more:
		return
	default:
		s.known = append(s.known, s.draft.sheet)
	}
	s.draft, s.listed = nil, 0
}

// outdates reports whether a sheet is of another history, or has cursors that a restore may have given to other changes.
func (v *View) outdates(s sheet) bool {
	return s.last == 0 || v.sound(guide{span: span{Last: s.last}, era: s.era}).Last != s.last
}

// OldAccounts reports whether some sheet may answer a wallet's request. If so it later calls done, with the page, or with nil if none did.
// The log's time has not gone back since the cursor ordered.
func (k *Keeper) OldAccounts(caller string, owner protocol.PublicKey, m *protocol.ListAccounts, ordered uint64, done func(*protocol.Balances)) bool {
	if m.From == 0 && m.Since == 0 {
		return false
	}
	var tried []sheet
	v := k.View()
	for _, s := range k.sheeting.known {
		if len(tried) < sheetsTried && s.last >= m.From && (m.Since == 0 || s.time >= m.Since && s.first > ordered) && s.last <= k.now.Cursor && !v.outdates(s) {
			tried = append(tried, s)
		}
	}
	if len(tried) == 0 {
		return false
	}
	var page *protocol.Balances
	k.Read(caller, "", func(r *Reader) protocol.Refusal {
		for i := 0; i < len(tried) && page == nil; i++ {
			var err error
			if page, err = k.readSheet(r, tried[i].name(), owner, m); err != nil {
				slog.Warn("a sheet of balances cannot be read, so an export takes longer", "sheet", tried[i].name(), "cause", err)
			}
		}
		return protocol.OK
	}, func(refusal protocol.Refusal) {
		if refusal != protocol.OK {
			done(nil)
		} else {
			done(page)
		}
	})
	return true
}

func (k *Keeper) readSheet(r *Reader, name string, owner protocol.PublicKey, m *protocol.ListAccounts) (*protocol.Balances, error) {
	r.opened.Add(1)
	file, err := k.Disk.Open(k.Disk.PathJoin(k.Folder, sheetsFolder, name))
	if s := k.shipping.shipper; s != nil && errors.Is(err, fs.ErrNotExist) {
		file, err = s.readers.Open(s.readers.PathJoin(k.Store.URL(), sheetsFolder, name))
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if r.sheet == nil || r.sheet.Name != name {
		if r.sheet, err = readContents(file, name, r.view.Signer); err != nil {
			return nil, err
		}
	}
	if r.sheet.Owner != owner {
		return nil, nil
	}
	page, err := r.sheet.page(file, m)
	if err != nil {
		r.sheet = nil
	}
	return page, err
}
