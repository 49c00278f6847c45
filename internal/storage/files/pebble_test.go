package files

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol/wire"
)

const store = "/store/"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func open(disk vfs.FS) (*pebble.DB, error) {
	return OpenPebble(disk, store, &pebble.Options{Logger: quiet{pebble.DefaultLogger}})
}

// contents maps the names of a store's files to their bytes.
type contents map[string]string

func contentsOf(t *testing.T, disk vfs.FS) contents {
	names, err := disk.List(store)
	must(t, err)
	c := contents{}
	for _, name := range names {
		data, err := Read(disk, store+name)
		must(t, err)
		c[name] = string(data)
	}
	return c
}

func (c contents) disk(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	must(t, disk.MkdirAll(store, 0o700))
	for name, data := range c {
		must(t, Replace(disk, store+name, []byte(data)))
	}
	return disk
}

func (c contents) last(prefix string) (last string) {
	for name := range c {
		if strings.HasPrefix(name, prefix) {
			last = max(last, name)
		}
	}
	return last
}

func (c contents) with(name, data string) contents {
	changed := maps.Clone(c)
	changed[name] = data
	return changed
}

func (c contents) without(names ...string) contents {
	changed := maps.Clone(c)
	for _, name := range names {
		delete(changed, name)
	}
	return changed
}

// sound is a store that has been started three times, and has flushed twice in each.
func sound(t *testing.T) contents {
	disk := vfs.NewMem()
	for start := range 3 {
		db, err := open(disk)
		must(t, err)
		for i := range 2 {
			must(t, errors.Join(db.Set(fmt.Append(nil, start, i), []byte("value"), pebble.Sync), db.Flush()))
		}
		must(t, db.Close())
	}
	return contentsOf(t, disk)
}

func refused(t *testing.T, what string, c contents) error {
	t.Helper()
	disk := c.disk(t)
	db, err := open(disk)
	if err == nil {
		must(t, db.Close())
		t.Fatalf("%s, and the store opens", what)
	}
	if !maps.Equal(contentsOf(t, disk), c) {
		t.Fatalf("%s, and trying to open the store changed it", what)
	}
	return err
}

func TestAnyDamageToAManifestIsFoundAndLeftAsItIs(t *testing.T) {
	c := sound(t)
	manifest, marker := c.last("MANIFEST-"), c.last("marker.manifest.")
	harms := map[string]contents{
		"the manifest is missing":  c.without(manifest),
		"its marker is missing":    c.without(marker),
		"both markers are missing": c.without(marker, c.last("marker.format-version.")),
	}
	for i := range len(c[manifest]) {
		flipped := []byte(c[manifest])
		flipped[i] ^= 1 << (i % 8)
		harms[fmt.Sprintf("byte %d is wrong", i)] = c.with(manifest, string(flipped))
		harms[fmt.Sprintf("only %d bytes are left", i)] = c.with(manifest, c[manifest][:i])
	}
	for what, harmed := range harms {
		if err := refused(t, what, harmed); !Damaged(err) {
			t.Fatalf("%s, and the error is %v", what, err)
		}
	}
}

func TestATornManifestOrOneWithNoWitnessIsNotDamaged(t *testing.T) {
	c := sound(t)
	manifest := c.last("MANIFEST-")
	for what, c := range map[string]contents{
		"a write was torn":            c.with(manifest, c[manifest]+"half of a rec"),
		"an earlier release wrote it": c.without(c.last(witnessPrefix(manifest))),
	} {
		db, err := open(c.disk(t))
		if err != nil {
			t.Fatalf("%s: %v", what, err)
		}
		_, value, err := db.Get(fmt.Append(nil, 2, 1))
		must(t, err)
		must(t, errors.Join(value.Close(), db.Close()))
	}
}

func TestAWitnessGoesWithItsManifest(t *testing.T) {
	c := sound(t)
	for name := range c {
		if parts := strings.Split(name, "."); parts[0] == "synced" && c[parts[1]] == "" {
			t.Errorf("%s is left over", name)
		}
	}
}

func TestALaterFormatOfPebbleIsTooNewAndNotDamaged(t *testing.T) {
	c := sound(t)
	later := c.without(c.last("marker.format-version.")).with(fmt.Sprintf("marker.format-version.000099.%03d", uint64(PebbleFormat)+1), "")
	if err := refused(t, "its format is later", later); !errors.Is(err, wire.ErrTooNew) || Damaged(err) {
		t.Errorf("the error is %v", err)
	}
}
