package config

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pelletier/go-toml/v2"

	"example.com/relay/client"
	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

// A Node is a configuration with the key and the directory that it names.
type Node struct {
	File
	Path    string
	Key     protocol.PrivateKey   // For links.
	Keys    []protocol.PrivateKey // All that it holds, the oldest first.
	Network *Directory
	// Inherited are the RowKeys of keys that it does not hold.
	Inherited []protocol.Hash
	// Remembered is what its data folder had of the directory.
	Remembered *directory.Register

	Duty Duty
	// Served has the wallets whose payments a connector carries, from its WalletsFile.
	Served client.List

	remembering *sync.Mutex                         // Nil if it was not loaded.
	kept        *atomic.Pointer[directory.Register] // The last that it or a copy of it has remembered. Nil likewise.
	waitsFor    string                              // Its member's name, while it goes by another.
	filed       []byte                              // The hash of its directory's file, as it was when loaded.
	served      *tls.Certificate                    // A wallet's, as it was when loaded.
}

// remembering is one for the process, which may run two spells for a while, even on either side of a reload.
var remembering sync.Mutex

// Self is the node's own entry in the directory.
func (n *Node) Self() *Member { return n.Network.Member(n.Name) }

// Resolve turns a path in the file into one that can be opened.
func (n *Node) Resolve(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(n.Path), path)
}

// Load reads a configuration file, its directory and its key, and checks them.
func Load(path string) (*Node, error) {
	n, text, err := read(path)
	if err == nil {
		err = n.check(text)
	}
	if err != nil {
		return nil, err
	}
	return n, nil
}

// LoadDisplaced reads the files of a node that is listed with a key that it does not hold, and so cannot run. It is nil for any other.
func LoadDisplaced(path string) *Node {
	n, _, err := read(path)
	if err != nil || n.Self() == nil || n.Self().Key == n.Key.Public() {
		return nil
	}
	return n
}

func read(path string) (n *Node, text []byte, err error) {
	n = &Node{Path: path, remembering: &remembering, kept: new(atomic.Pointer[directory.Register])}
	if text, err = readTOML(path, &n.File); err != nil {
		return nil, nil, err
	}
	n.Trust.fillIn(text)
	n.readDuty()
	if n.Format != Format {
		return nil, nil, fmt.Errorf("%s:%d: format is %d, and this program reads only format = %d",
			path, lineOf(text, "format"), n.Format, Format)
	}
	if err := n.checkPaths(text); err != nil {
		return nil, nil, err
	}
	if n.Keys, n.Inherited, err = readKeys(n.Resolve(n.KeyFile)); err != nil {
		return nil, nil, fmt.Errorf("%s:%d: %w", path, lineOf(text, "key_file"), err)
	}
	if err := n.readWallets(); err != nil {
		return nil, nil, err
	}
	r, err := n.readNetwork()
	if err != nil {
		return nil, nil, fmt.Errorf("%s:%d: %w", path, lineOf(text, "directory"), err)
	}
	n.Key = n.Keys[len(n.Keys)-1]
	n.adopt(r)
	return n, text, nil
}

// Reread loads the node's files again. It refuses any change that only a
// restart can make, so that what the files say is always what is running.
func (n *Node) Reread() (*Node, error) {
	next, err := Load(n.Path)
	if err != nil {
		return nil, err
	}
	// A ledger that it is already waiting for must not hold up another change, such as a revocation.
	if err := next.CheckLedgers(slices.Collect(maps.Values(n.UnknownLedgers()))...); err != nil {
		return nil, err
	}
	// Nor must a certificate that has expired in use.
	if n.served != nil && next.served != nil && !n.served.Leaf.Equal(next.served.Leaf) {
		r := next.reviewFile()
		if r.certificate(); len(r.problems) > 0 {
			return nil, errors.Join(r.problems...)
		}
	}
	for _, fixed := range []struct {
		setting string
		was, is any
	}{
		{"name", n.Machine(), next.Machine()},
		{"data", n.Data, next.Data},
		{"archive", storeOf(n.Archive), storeOf(next.Archive)},
		{"[store]", n.Store, next.Store},
		{"listen", n.Listen, next.Listen},
		{"[admin]", n.Admin, next.Admin},
		{"[ledger]", n.Ledger, next.Ledger},
		{"[wallet]", n.Wallet, next.Wallet},
		{"[webhook]", n.Webhook, next.Webhook},
		{"[bank]", n.Bank, next.Bank},
	} {
		if !reflect.DeepEqual(fixed.was, fixed.is) {
			return nil, fmt.Errorf("%s: %s has changed, which takes a restart", n.Path, fixed.setting)
		}
	}
	return next, nil
}

// ReadSettings reads a configuration file alone: the Node has no key and no directory.
func ReadSettings(path string) (*Node, error) {
	n := &Node{Path: path}
	text, err := readTOML(path, &n.File)
	n.Trust.fillIn(text)
	n.readDuty()
	return n, err
}

// ErrNoAdmin is ReadAdmin's answer for a node without an endpoint.
var ErrNoAdmin = errors.New("it has no [admin] section")

// ReadAdmin returns how to call a node's admin endpoint from its own machine, and its data folder.
// It reads nothing else of the configuration.
func ReadAdmin(path string) (url, token, data string, err error) {
	text, err := ReadText(path)
	if err != nil {
		return "", "", "", err
	}
	var file struct {
		Admin *Admin `toml:"admin"`
		Data  string `toml:"data"`
	}
	if err := toml.Unmarshal(text, &file); err != nil {
		return "", "", "", located(path, err)
	}
	if file.Admin == nil {
		return "", "", "", ErrNoAdmin
	}
	host, port, _ := net.SplitHostPort(file.Admin.Listen)
	if host != "" && !Loopback(host) && !net.ParseIP(host).IsUnspecified() && !file.Admin.PlainHTTP {
		return "", "", "", fmt.Errorf("%s: %s", path, adminInClear)
	}
	n := &Node{Path: path}
	token, err = ReadToken(n.Resolve(file.Admin.TokenFile))
	return "http://" + net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port), token, n.Resolve(file.Data), err
}
